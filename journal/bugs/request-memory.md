# A client could make a node run out of memory with requests that it never finished

**Mended.** Crash.

## How it showed

It needed the client token, and no workflow. With 4 MB on 42 HTTP/2 connections, a client took a node to 2 GiB in four seconds.

## Cause

Each connection may have 8,192 streams, and nothing counted them over all connections. A start whose body never comes costs its
sender 13 bytes, and holds 6 KB for 30 s. Heads, bodies, unread answers and the connections' own buffers had no bound in all either.

## Fix

An ingress keeps one estimate of all of those (`node/src/ingress/budget.rs`). Past a quarter of the node's memory, requests get 503.
A client that reads no refusals still holds streams, so past a third the connections that hold most are closed. The node's memory is its share
of the host's or its cgroup's, and no more than its process's limits.

A body's pieces are copied as they come, since one of a single byte could keep a whole buffer of its connection.

## Test

`crates/node/src/ingress/tests/memory.rs`, and `checks/stories/run requests_that_never_end`.

## Cost

A few uncontended locks and shared counts for each request, and a copy of its body. A connection that waits for answers can now be
closed, if clients hold a third of the memory and it is among the largest.
