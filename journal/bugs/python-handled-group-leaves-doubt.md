# A handled `TaskGroup` put a clean failure in doubt

**Mended.** Wrong answer.

## How it showed

Found by an independent test of the Python SDK. A task charged, caught its own group's failure and returned the receipt. The run refunded that, and still named the charge.

## Cause

A failing group cancels its parent, and any `cancel()` marked all of a task's results as lost.

## Fix

They are lost only if the task has ended as cancelled when the code comes to rest, or never reach the main task.

## Test

`tools/cases/run python/handled_group_leaves_doubt`.

## Cost

Nothing.
