# A step whose result Python code had read was undone

**Mended.** Lost data.

## How it showed

Found by an independent test of the Python SDK. A run returned two held rooms while one was free, if their tasks were also in a `gather`, or in a `TaskGroup` of a task that had not ended. A signal counted twice after `continue_as`.

## Cause

A result moved to the first task or future that looked at it. At the run's end, all that had not reached the main task was dropped, and so undone.

## Fix

The run records for each result whether any code has taken it. Only a result that none has is dropped. A failed `gather` drops its own open calls at once, before a second try. [The design](../held-results.md) has the rules.

## Test

`tools/cases/run python/awaited_result_is_undone`, `tools/cases/run python/awaited_signal_counts_twice`, `tools/cases/run python/group_in_a_task_is_undone`, `tools/cases/run python/second_try_after_a_gather_is_undone`, and `sdks/python/tests/test_revocation.py`.

## Cost

No message or format changed.
