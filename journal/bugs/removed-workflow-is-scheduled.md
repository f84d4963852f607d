# A removed workflow's schedule goes on starting runs

**Open.** Broken promise.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). After a deploy of workers without the workflow, each time started a run that waited for a worker.

## Cause

The name stays in the catalog, and the schedule's timer does not ask whether the manifest in force has it.

## Fix

None has been tried.

## Test

`tools/cases/run reports/removed_workflow_is_scheduled`.
