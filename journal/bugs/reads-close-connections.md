# Queries that read a large row closed workers' connections, and ran nodes out of memory

**Mended.** Crash.

## How it showed

In [an independent test](../finds/large-values.md) (finds 2 and 3), 1,500 clients each sent a query that read a row of 900 KB. With no fault, nodes closed their workers' connections, and
other clients' at-most-once calls ended as `closed`. Nodes of 1 GiB aborted.

## Cause

A worker's window counts the bytes of requests, and a small request may ask for a large row. Every read was answered at once, so a full window could put 230 MB in one connection's buffers.
The bounds on those buffers took the worker for one that does not read.

## Fix

Answers have a window of their own, of 2 MiB a connection (`workers/held_reads.rs`). A pong acknowledges what came before its ping, so no frame is new and no SDK changes.
While the window is full, the node keeps the `read` frames and makes no answers. Keeping the answers instead would take as much memory as before.

A step's final reply waits behind its own reads, and a line's steps end in order. Calls' answers and decisions never wait. The wait [does not count](held-read-passes-time-limit.md) toward a step's time limit.

## What is left

If steps ask for many rows at once, and over 16 MiB of such further reads wait on one connection, the oldest are answered regardless, and the old bounds apply.
At first every read counted, and a read carries its step's earlier writes. So twenty steps that each wrote 900 KB before they read undid the fix. A step's first held read now counts only beyond 2 MiB, which is twice what a step may write.

## Test

`queries_that_read_a_large_row_at_once…` in `crates/simulator/tests/features/large_values.rs`, and `workers/tests/held_reads.rs` in `crates/protocol`.

## Cost

One connection carries about 2 MiB of answers for each round trip of a ping. A read of a small row waits behind the held reads of large ones.
