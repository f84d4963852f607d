# Plain Python code paused its run

**Mended.** Hang.

## How it showed

Found by an independent test of the Python SDK. The triggers were a timeout inside a `TaskGroup`, `wait` over gathers, an async generator that was left early, `5.0` for an `int`, a dataclass that is a `Failure`, and `StopIteration` in an effect.

## Cause

Groups were not searched for timeouts. Futures hashed by their addresses. The worker's own loop closed the generator. The ingress and the worker disagreed on integers. The code that reports an exception raised one.

## Fix

A timeout in a group fails the run. Every future hashes by a number. A run closes its own generators. A whole float from a client is an integer where no float fits. Both exceptions are reported.

## Test

`tools/cases/run python/timeout_in_group_pauses`, `tools/cases/run python/wait_over_gathers_pauses`, `tools/cases/run python/generator_cleanup_escapes`, `tools/cases/run python/whole_float_pauses_run`, `tools/cases/run python/exception_gets_no_reply`, `tools/cases/run python/stop_iteration_gets_no_reply`.

## Cost

Nothing.
