# One step's stray exit or rejection ended its worker

**Mended.** Crash.

## How it showed

Found by an independent test of situations that other runtimes' users had met. A library called `sys.exit` under `asyncio.gather`, and one run ended both Python workers. The same check in TypeScript showed that a handler's unhandled rejection ends its worker.

## Cause

asyncio raises a task's `SystemExit` out of the loop, and Node ends the process at an unhandled rejection.

## Fix

Python's `serve` runs the loop again if the exit came from a task of a step or a call. Any other `BaseException`, such as an extension's panic, now gets a reply too. TypeScript's `serve` logs unhandled rejections. With `Worker`, the loop and the process stay the application's.

## Test

`tools/cases/run reports/exit_in_a_task_stops_worker`, `sdks/python/tests/test_isolation.py`, and `test_a_bug_in_a_task_of_a_handler…` in the conformance suite.

## Cost

Under `serve`, a TypeScript program's own unhandled rejections no longer end it.
