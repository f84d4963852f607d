# Changing a timeout pauses a worker's runs

**Open.** Broken promise.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). A deploy lengthened a timeout, and a sleeping run paused at its next signal.

## Cause

`Command::is_matched_by` compares a timer's time, as `worker-protocol.md` says. `workflows.md` says that a changed timer is reset.

## Fix

None has been tried. Accepting the new time is not enough: the old timer would still fire.

## Test

`tools/cases/run reports/changed_timeout_pauses_run`.
