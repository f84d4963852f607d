# After a leap of under ten minutes, a schedule's times between never came

**Mended.** Wrong answer.

Found by [an independent test of clocks and restores](../finds/clocks.md).

## How it showed

The clock leapt nine minutes ahead, and was set right at once. The schedule was silent for nine minutes.

## Cause

A timer rang early only if it was further ahead than the longest sleep, of ten minutes.

## Fix

A schedule's timer also rings if the last time in its journal is over a second later than the clock. An evicted timer's row does not have that time, so a leader reloads each such timer once when it begins, and when its clock goes back.
A shorter sleep was rejected: it would wake every idle schedule ten times as often, and still miss a leap of two minutes.

## Test

`a_schedule_goes_on_once_clocks_that_were_five_minutes_ahead_are_set_right` and `a_schedule_goes_on_under_a_new_leader_after_one_that_was_five_minutes_ahead`.

## Cost

A new leader replays each of its schedules' timers once, after the timers that are due.
If only the leader of a schedule's row had the wrong clock, and not the home of its timer, the row still learns of the right time only at the timer's next wake.
