# One long replay ended a Rust worker, and many short ones ended the others

**Mended.** Crash.

Found by [an independent test of long replays](../finds/replays.md).

## How it showed

A Rust workflow held its thread for 50 ms between waits, 800 times. After a deploy, its replay ended all three workers within 31 s.

In Python and TypeScript one such replay did no harm. But 700 runs that woke together after a deploy, each with a replay of a quarter of a second, ended the worker.
With 900 replays of a tenth of a second the worker lived, but it began them 1,350 times in Python and 1,675 in TypeScript, and not all had ended after 170 s.

## Cause

A Rust worker replayed a run in one piece, on the thread that answers pings and the watchdog. [The fix for Python and TypeScript](worker-ends-over-one-value.md) had left it out.

That fix gave each replay its own slice of 20 ms in every turn of the event loop. A worker has 256 requests open on each connection, so one turn could last for over 15 s.

## Fix

In each SDK, all replays share one slice between two looks at the sockets, and take it in turn. It lasts 20 ms, or 5 ms in Rust, and ends only between activations.
In TypeScript one replay goes on at a time, since the time that code takes is known only once its promises have come to rest.

## Test

`tools/cases/run rust/long_replay_kills_worker`, `crates/protocol/tests/conversations/replays.rs`, `sdks/python/tests/test_slices.py` and `sdks/typescript/test/slices.test.js`.

## Cost

A replay in a Rust worker is answered one turn of its loop later. On a worker that is busy with other requests, replays get a smaller share of the time than before.
The simulator's workers still replay in one piece, since their clock stands still while code runs.
