# A client could make a node run out of memory with long requests on which it hung up

**Mended.** Crash.

## How it showed

By trying to stop a node as a client. It repeated a start of 60 KB whose run was waiting, and hung up at once. One such client made a node hold 1.1 GB, and one of 512 MiB died.

## Cause

A request is kept for five seconds, to be sent again, whether or not its client still waits. [The ingress's budget](request-memory.md) forgets it with the connection. So only their number was bounded.

## Fix

Requests of over 1 KiB count from when their route passes them on until they are answered or time out. Past an eighth of the memory, more get a 503 (`crates/node/src/transit.rs`).
That is what clients who wait could have sent anyway. It goes by the input as its type has written it, which may be many times the body. The same client now makes a node of 2 GiB hold 300 MB.

## Test

`large_requests_count_until_they_are_answered…` in `crates/node/src/handle.rs`, and `checks/stories/run long_requests_whose_clients`.

## Cost

A shared count for each such request. An application's own threads are held to the same limit.
