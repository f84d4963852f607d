# A step behind `then` or `catch` was undone in a run that succeeded

**Mended.** Lost data.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs.md). A TypeScript chain charged, and failed at its next step. The code handled that with `.then(f).catch(g)` and succeeded, and the charge was refunded in silence. So was a call that had succeeded with only a `.catch(log)` on it.

## Cause

`then(f)` did not take its task's failure, and its promise was not traced back to the task. So the run's end took the failure for one that the code could no longer read.

A `catch` does not take a success. But code whose `catch` has not run may rely on the step all the same.

## Fix

`then(f)` takes either outcome, as it does on any other promise. A step that has ended behind a `catch` is named at the run's end, as one behind a `finally` is. Both are what `6fd6bd7e` did. Tracing `then(f)` back to its task was not needed, and would have been one more rule.

## Test

`tools/cases/run workers/then-catch-undoes-chain`, and `sdks/typescript/test/handlers-of-tasks.test.js`.

## Cost

A loser with a `catch` or a `then` on it, which ends before its run does, is named and not undone.
