# Adding a limit fails a run that fitted its journal

**Open.** Broken promise.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). A run of 3,500 steps failed for a full journal once the step had a limit.

## Cause

Each use of a limit adds two lines, which count against the run's 10,000.

## Fix

None has been tried.

## Test

`tools/cases/run reports/new_limit_fails_long_run`.
