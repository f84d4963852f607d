# A removed workflow's schedule goes on starting runs

**Mended.** Broken promise.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). After a deploy of workers without the workflow, each time started a run that waited for a worker.

## Cause

The name stays in the catalog, and the schedule's timer does not ask whether the manifest in force has it.

## Fix

The home refuses a timer's start of a workflow that only earlier manifests have. So the timer shows as paused, and says why, as it does when a linked build lacks the workflow. It goes on once the workflow is back.
Other runs may still start such a child, since an older worker may be finishing them.

## Test

`tools/cases/run reports/removed_workflow_is_scheduled`.

## Cost

The one time at which the timer has paused counts as started, and runs when the workflow is back, even if the schedule has been paused or deleted since. Until then a deleted schedule's timer stays in `status`.
