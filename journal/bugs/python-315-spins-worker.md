# On Python 3.15, a dropped run that caught everything spun its worker

**Mended.** Crash.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). [The earlier fix](dropped-run-spins-worker.md) did not hold on 3.15.1.

## Cause

The SDK took a coroutine from its task by initializing the task again, which 3.15 refuses.

## Fix

A task holds its coroutine through a `Releasable`, which can let go of it on any version.

## Test

`tools/cases/run reports/python_315_spins_worker`.

## Cost

One small object for each task of a workflow, which `get_coro()` gives in place of the coroutine. Its time was not measured.
