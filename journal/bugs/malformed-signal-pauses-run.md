# One malformed signal pauses a worker's run

**Open.** Hang.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). A signal of type `date` was sent `"31/12/2027"`. It was accepted, and the run paused.

## Cause

The node checks only a value's shape. The worker's type is stricter, and first reads the value once it is journaled.

## Fix

None has been tried. Checking formats would cover dates, but only the worker can judge a validator of the application's.

## Test

`tools/cases/run reports/malformed_signal_pauses_run`, `tools/cases/run reports/operators_signal_pauses_run`.
