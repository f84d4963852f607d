# A side that had timed out went on to charge

**Partly mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A side of `flow.timeout` ended in `.then(resolve)`, and charged 1.5 s after it had lost.

## Cause

[A fix for queues](javascript-race-revokes-shared-result.md) handed such a job to the branch that had made `resolve`. A loser's own job that reports to its workflow looks just like one that a queue runs for another.

## Fix

That fix is undone, with its proxy of the global `Promise`, since a pause is better than a charge.

An earlier rule does the same for `resolve(job)`. Such a job is now handed over only if a queue has started it: from the end of an earlier job, with which one of the side's own promises was resolved. Code that merely awaits that promise does not count. Nor does a job that the queue has begun for the side itself.

Leaving out only the jobs that a side began before its first `await` fell short. Bringing the proxy back under the new rule [let a side with two stages charge](../finds/sdk-fixes-2.md), so it is undone again.
`await first.then(one); await second.then(other)` is both such a side and a queue's loop.

The promise that gets the job must also be newer than the side. A queue runs older requests first, whereas a promise that a side reports to is made before that side begins.

What is left: a side that resolves a promise which other code has made since the side began, and does so just where a queue would, as at the end of a function whose promise another has returned.
That is a queue in every respect but its author's intent. The job goes on, and the run's result names its steps.

## Test

`tools/cases/run reports/then_resolve_outlives_timeout reports/adopted_job_outlives_timeout reports/later_job_outlives_timeout reports/second_job_outlives_timeout reports/helpers_job_outlives_timeout`, and `queues.test.js` and `announced-jobs.test.js` in `sdks/typescript/test`.
The last test in that file is expected to fail.

## Cost

A queue that starts the next job from the promise which it gave its caller, or whose first job had ended before any promise was resolved with it, looks like that caller. So does a queue with priorities, when it starts a job that was asked for before the loser began. Its next job is given up with a loser, as in `6fd6bd7e`, and the run pauses.
