# With a slow flush and no speculation, a planned restart closed the calls that were still on their way

**Mended.** Broken promise.

## How it showed

Of 300 random stories of planned restarts, 26 closed calls. All had no speculation, and a flush of 300 ms or of a second.
In each, a call of the leader that left needed over 4 s to reach the outside. On real processes, with a flush of 400 ms and a gateway that was
away for 14 s, one SIGTERM closed over 30 payments.

## Cause

A successor waits for a call for as long as its caller says that it is under way, and each such answer is good for 4 s. But it asked
only as often as any message is sent again. Without speculation that is every 14 flushes, and so from 268 ms on it gave up before its
second question. With speculation and a flush of a second, 0.75 s were to spare.

## Fix

It asks at least once a second. No answer waits for a flush, so the flush need not set the pace.

## Test

`so_it_is_where_flushes_are_so_slow_…` in `scenarios/takeover.rs`, and the planned restarts of `scenarios/stormy_calls.rs`.

## Cost

With a slow flush, up to three small messages a second, and their answers, for each call in doubt.
