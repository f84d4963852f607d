# A clock that was far ahead used a schedule's times up

**Partly mended.** Wrong answer.

## How it showed

The manual admitted it. Once the clock was set right, nothing ran until the wrong date came.

## Cause

The cursor never went back, and the timer slept until that date.

## Fix

The row remembers its latest spans of missed times, and the cursor follows a clock that comes back into one. A timer sleeps for ten minutes at most, so a longer alarm is known to be stale, and rings. Comparing peers' clocks was rejected, since a cluster on one host has only one.

A `put`, `pause` or `resume` by the wrong clock still moves the cursor for good. To the row that looks like a right clock followed by a slow one, for which going back would run paused times.

## Test

`a_schedule_goes_on_once_clocks_that_were_a_year_ahead_are_set_right`, and for what is left `a_schedule_that_was_put_by_a_clock_a_year_ahead_runs_once_that_is_set_right`, which is expected to fail.

## Cost

Each schedule wakes every ten minutes. From runtime version 23 its row has one more field.
