# An acknowledged trigger never ran

**Mended.** Wrong answer.

## How it showed

An independent test of workflows found it. It was sent again after its schedule had been deleted and put again. Nor did anything run after the schedule's timer was abandoned.

## Cause

The trigger got the kept outcome from the deleted schedule. And a change joined the timer that had ended.

## Fix

A trigger's run names the life of its schedule, and a change starts an abandoned timer again.

## Test

`tools/cases/run workflows/trigger_never_runs`, `tools/cases/run speculation/abandoned_schedule_is_dead`.

A second test found two faults in this fix. A trigger that was repeated across the upgrade cancelled its own run, and a revived timer overlapped the last run. Their cases are `operator/repeated_trigger_cancels_its_run` and `operator/revived_schedule_overlaps`.

## Cost

None.
