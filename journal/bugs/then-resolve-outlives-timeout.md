# A side that had timed out went on to charge

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A side of `flow.timeout` ended in `.then(resolve)`, and charged 2.5 s after it had lost.

## Cause

[A fix for queues](javascript-race-revokes-shared-result.md) handed such a job to the branch that had made `resolve`. A loser's own job that reports to its workflow looks just like one that a queue runs for another.

## Fix

That fix is undone, with its proxy of the global `Promise`, since a pause is better than a charge.

## Test

`tools/cases/run reports/then_resolve_outlives_timeout`.

## Cost

A queue that passes outcomes on by `then(resolve)` can pause its run again.
