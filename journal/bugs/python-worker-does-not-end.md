# A blocked or stopped Python worker did not end

**Mended.** Hang.

## How it showed

Found by an independent test of the Python SDK. One was blocked in a regular expression. Another had a thread left from a call that had timed out.

## Cause

The watchdog needed the interpreter's lock, and `asyncio.run` waits for its threads.

## Fix

`faulthandler`'s timer, which needs no lock, backs the watchdog. The clean-up has ten seconds.

## Test

`tools/cases/run python/watchdog_needs_the_gil`, `tools/cases/run python/stop_waits_for_a_thread`.

## Cost

That timer cannot tell a block from a pause. So it waits 15 s longer, and a worker that was paused for over 30 s ends when it resumes.
A [later test](../finds/released-programs-2.md) noted that `6fd6bd7e` survived such a pause, so the changelog has a step. A timer of CPU time would spare it, but would miss code that sleeps with the lock, and its signal cannot end process 1.
