# A sound run that was replayed alone was paused for another run's crash

**Mended.** Broken promise.

Found by [an independent test of sliced replays](../finds/slices-and-room.md). In Rust it came with [the slices](replays-end-workers.md), and was never released. In Python it is older.

## How it showed

Two workers were killed during a replay of 3 s, so the next one ran it alone. Another run waited for its turn, and then ended the worker. After that had happened twice, the sound run was paused:
"`app/audit` keeps killing or hanging its worker". [The protocol](../../sdks/protocol/PROTOCOL.md) promises that a harmful request's neighbours are not blamed. Nothing was lost.

## Cause

The node blames a lone request for any death between its `begun` and its reply. The worker took other requests as soon as that reply was in its buffer.
A Rust worker's turn reads, writes and then replays, so the next turn ran new code before it wrote the reply. A request that was answered `busy` comes again every 20 ms, so one was nearly always there.
In Python, a socket that was readable at the start of the last slice's turn did the same.

## Fix

A Rust worker answers `busy` until the lone request's reply is written, and a Python worker writes that reply at once. A TypeScript worker already wrote it before it read again.

## Test

`tools/cases/run rust/lone_replay_blamed_for_next`, `no_other_code_runs_until_the_reply_to_a_lone_replay_is_written` and `sdks/python/tests/test_alone.py`.

## Cost

In Rust, a request that arrives during a lone request's last slice is refused once more.
