# A restored cluster that began under a fast clock stopped its schedules

**Mended.** Wrong answer.

Found by [an independent test of clocks and restores](../finds/clocks.md).

## How it showed

The clock was a day ahead when a restored cluster began, and was then set right. No schedule from the backup ran for a day.

## Cause

The times up to the cluster's beginning were passed over with no record, so the cursor could not go back.

## Fix

The row keeps that span apart from other missed times, since the lost cluster may have run them. It opens them only for a leader whose own clock has gone back to before the beginning that it recorded.
Treating the span like any other was rejected: a second leader with a slow clock would then run times that the lost cluster had run.

## Test

`a_schedule_that_was_restored_by_a_fast_clock_goes_on_once_that_is_set_right` and `another_leaders_slow_clock_runs_no_time_from_before_a_restore`.

## Cost

A right clock that is put back to before the restored cluster began looks the same, and is believed. Only the restore's list then guards the times that the lost cluster ran.
If only one machine was ahead, and the row has since got another leader, that leader's right clock looks like a slow one. The schedule then waits until the first machine leads it again.
