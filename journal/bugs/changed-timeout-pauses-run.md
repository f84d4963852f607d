# Changing a timeout pauses a worker's runs

**Mended.** Broken promise.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). A deploy lengthened a timeout, and a sleeping run paused at its next signal.

## Cause

`Command::is_matched_by` compared a timer's time, as `worker-protocol.md` said. `workflows.md` says that a changed timer is reset.

## Fix

Accepting the new time is not enough, since the old timer would still fire. So the node journals a decision of its own, which sets the open timers again and answers no activation (`proxy/timers.rs`). No SDK has changed.

- If the run has woken for something else, that decision goes before the worker's.
- If it has woken for the old timer and the new time has not come, the result is taken out of the activation, and the worker's decision is dropped. Otherwise a longer timeout would fire at its old time.
- The search for paused runs reloads a run whose replay gives another time, and journals it before the page is answered.

Asking the worker again after every change would have been one rule fewer. But code whose time differs in each replay would then have filled its journal at once.

## Test

`tools/cases/run reports/changed_timeout_pauses_run`, and `features/remote_runs/changed_timers.rs`.

## Cost

One new command in journals, so the run still pauses until `finish-upgrade`. Code that takes a timer's time from the system's clock no longer pauses at its first replay: its timer moves, and it [pauses when that has fired twice](timer-by-the-clock-never-fires.md).
