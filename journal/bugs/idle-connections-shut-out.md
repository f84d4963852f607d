# A large pool of connections made an ingress refuse every request, for as long as its clients kept trying

**Mended.** Hang.

## How it showed

A node had 1 GiB. On each of 2,600 connections a client had once sent a body of 60 KB. From then on every `PUT` got 503, on any connection,
though no request was open and the node held 81 MB. With 546 MiB, 9,500 connections that had sent only small bodies did the same.

## Cause

Connections count against [the budget for requests](request-memory.md) even while idle. Requests are refused past a quarter of the memory, and
connections closed only past a third. In between nothing made room, and each retry kept its connection from timing out.

## Fix

A request is refused only if 256 are open. The third still bounds the memory.

## Test

`connections_that_fill_the_quarter_by_themselves_are_still_served`, in `crates/node/src/ingress/tests/memory.rs`.

## Cost

One more shared count for each request.
