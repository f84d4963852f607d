# After any outage, a slow clock ran the times of a schedule's later pause

**Mended.** Wrong answer.

## How it showed

A schedule lived through an outage. Later it was paused for 80 s and resumed, and then the clocks fell 70 s behind. It started runs for times within the pause. Found by [an independent test of the fix](../finds/chain-fixes.md) that caused it. It was never released.

## Cause

The row kept [the least lead of a wall clock over the shard's age](wrong-clock-uses-times-up.md) for good. The age stands still in an outage, so every later resume seemed to come from a clock that was ahead.

## Fix

The lead is taken anew whenever the cursor comes up to the clock, as it does at a pause.

## Test

`a_slow_clock_runs_no_time_of_a_pause_that_came_after_an_outage`.

## Cost

None. An outage within the pause itself still looks like a leap.
