# A restored cluster that begins under a fast clock stops its schedules

**Open.** Wrong answer.

Found by [an independent test of clocks and restores](../finds/clocks.md).

## How it showed

The clock was a day ahead when a restored cluster began, and was then set right. No schedule from the backup ran for a day.

## Cause

The times up to the cluster's beginning are passed over with no record, so the cursor cannot go back. The lost cluster may have run any of them.

## What was tried

The row kept that span, and opened it for a leader whose own clock had gone back to before the beginning that it recorded. That was undone.
A right clock that is put back looks the same, and [then ran the lost cluster's times again](../finds/clocks-second.md). A second run is worse than a delay.

The clock's reading during `restore` was considered as a bound, and not built. It helps only if the clock went wrong between `restore` and `up`.
And it can be the wrong reading itself: after a slow clock at `restore`, a clock that is put back would run the lost cluster's times again.

## What to do

Check the clocks before `up`. Otherwise set the clock right, and then restore again or put the schedule under another id.

## Test

`a_schedule_that_was_restored_by_a_fast_clock_goes_on_once_that_is_set_right` is expected to fail. `a_clock_that_is_put_back_runs_no_time_from_before_a_restore` has the same history, and needs the other answer.
