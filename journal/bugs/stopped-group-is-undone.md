# `TaskGroup.cancel()` undid a finished step

**Mended.** Lost data.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). On Python 3.15, a run stopped its group and succeeded, and the group's charge was refunded.

## Cause

The SDK took a group that was aborting for one that had failed. The new `cancel()` aborts too.

## Fix

A block that is left with no exception takes its finished tasks' results. The run journals the patch `tidewater.stopped-group`. A run that stopped a group under an earlier SDK keeps the old rule.

## Test

`tools/cases/run reports/stopped_group_is_undone`.

## Cost

One patch for each such run. From 3.15, one more frame in every `TaskGroup` exit of the process.
