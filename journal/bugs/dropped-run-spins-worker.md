# A dropped run that caught everything spun its Python worker

**Mended.** Crash.

## How it showed

Found by an independent test of situations that other runtimes' users had met. A consumer's loop had a bare `except:`. After the worker had dropped that run, it spun in the garbage collector until its watchdog ended it.

## Cause

After 16 cancellations the coroutine was left to the collector. It caught `GeneratorExit` too, and its flow then raised without ever suspending. An `asyncio.sleep` would have set a timer in whichever run was active.

## Fix

The run's own loop lets go of such a coroutine, inside a task. Python finalizes it there, once, and frees it at its next wait. Keeping it from the collector would have leaked it, and spun at the process's exit.

## Test

`tools/cases/run reports/dropped_run_spins_worker`, `sdks/python/tests/test_isolation.py`, and `test_a_dropped_run_that_catches_everything…` in the conformance suite.

## Cost

None. Python logs that the coroutine ignored `GeneratorExit`.
