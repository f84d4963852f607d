# A timeout after a handled `TaskGroup` paused its run

**Mended.** Hang.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs.md). On Python 3.11, a coroutine under `wait_for` caught a group's `Failure` and waited for a signal. When the time ran out, the run paused with `CancelledError`.

## Cause

Before Python 3.13, a group that fails while it is being left cancels its parent task, and never takes that back. A timeout then passes for a cancellation. Python 3.11's own `wait_for` hid this in a task of its own, but a workflow's awaits its argument directly.

## Fix

In a workflow, leaving a group takes that cancellation back, as Python 3.13 does. This also fixes `asyncio.timeout`. It has no patch, since a run that had passed one group under the old SDK would then keep the bug.

## Test

`tools/cases/run python/wait_for_with_group_pauses`, and `sdks/python/tests/test_released_programs.py`.

## Cost

A run in flight that has caught that stray `CancelledError` from `asyncio.timeout` gets `TimeoutError` in its replay.
