# A side that had timed out went on to charge

**Partly mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A side of `flow.timeout` ended in `.then(resolve)`, and charged 1.5 s after it had lost.

## Cause

[A fix for queues](javascript-race-revokes-shared-result.md) handed such a job to the branch that had made `resolve`. A loser's own job that reports to its workflow looks just like one that a queue runs for another.

## Fix

That fix is undone, with its proxy of the global `Promise`, since a pause is better than a charge.

An earlier rule does the same for `resolve(job)`. It now leaves out a job that the side began before its first `await`, since a queue starts another's job only when one has ended.

What is left: a side that begins such a job later. Its promises are then linked exactly as those of a common limiter are, which also awaits the job. The job goes on, and the run's result names its steps.

## Test

`tools/cases/run reports/then_resolve_outlives_timeout reports/adopted_job_outlives_timeout`. `reports/later_job_outlives_timeout` is expected to fail.

## Cost

A queue that passes outcomes on by `then(resolve)` can pause its run again.
