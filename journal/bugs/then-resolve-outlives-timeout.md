# A side that had timed out went on to charge

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A side of `flow.timeout` ended in `.then(resolve)`, and charged 1.5 s after it had lost.

## Cause

[A fix for queues](javascript-race-revokes-shared-result.md) handed such a job to the branch that had made `resolve`. A loser's own job that reports to its workflow looks just like one that a queue runs for another.

## Fix

A job is handed over only if a queue has started it: from the end of an earlier job, with which one of the side's own promises was resolved. Code that merely awaits that promise does not count. Nor does a job that the queue has begun for the side itself.

Two earlier attempts fell short. Undoing the fix for queues left `resolve(job)`. Leaving out the jobs that a side began before its first `await` left those that it began later.

## Test

`tools/cases/run reports/then_resolve_outlives_timeout reports/adopted_job_outlives_timeout reports/later_job_outlives_timeout`, and `sdks/typescript/test/queues.test.js`.

## Cost

A queue that starts the next job from the promise which it gave its caller looks like that caller. Its next job is given up with a loser, as in `6fd6bd7e`, and the run pauses.
