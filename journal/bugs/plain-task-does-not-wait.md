# A task made by `asyncio.Task` ended without waiting for its signal

**Mended.** Wrong answer.

Found by [an independent test of lines, retries and tasks](../finds/lines-retries-and-tasks.md).

## How it showed

A Python workflow watched for a withdrawal with `asyncio.Task(flow.signal(...))`, and asked only whether that task was done. It was done at once, so the run took a signal that nobody had sent for a withdrawal.
`6fd6bd7e` waited. Such a run that was in flight during the upgrade paused.

On Python 3.11, a call through `wait_for` in such a task paused its run, though it works on `6fd6bd7e`.

## Cause

The SDK cannot track the results of a task that its loop did not make. `6fd6bd7e` raised only when a result came, but this build raised before it sent the command.
It also kept `wait_for` from making a task of the loop's own, which could have had the result.

## Fix

The command is sent, and the task raises only if a result comes. In such a task, `wait_for` is Python's own.

## Test

`tools/cases/run python/plain_task_does_not_wait`, and `sdks/python/tests/test_task_introspection.py`.

## Cost

As on `6fd6bd7e`, the step of such a task is carried out before the task raises.
