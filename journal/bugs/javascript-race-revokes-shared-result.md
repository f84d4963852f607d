# A JavaScript race undid what other code held, and resumed its loser

**Partly mended.** Wrong answer.

## How it showed

Found by an independent test of workers. A `Promise.all` gave the code a charge that a race had refunded. A function that had timed out was resumed by a wait from outside it. A job that a limiter had started from a loser's job was dropped, and its run paused.

## Cause

A combinator copied its members' values, nothing checked a reader's branch, and a promise belonged to whichever branch had made it.

## Fix

A revoked result yields nothing, through any combinator. A loser is not called back by a task, nor by a promise from outside it, unless other code waits for that loser. A loser leaves alone a task that other code awaits, and a job with which another branch's older promise was resolved. [The design](../held-results.md) has the rules.

What is left: a queue that passes an outcome on by `job.then(resolve)`, `resolve(await job)` or `resolve(job.finally(next))`, that returns its first job as it is, or that starts the next from its caller's promise.
Until that job ends, it looks like the loser's own, which must send nothing more. It is given up, and the run pauses.

Watching `new Promise`, to learn whose `resolve` a job is given, was tried twice and undone: [a loser's own job went on too](then-resolve-outlives-timeout.md).

## Test

`tools/cases/run workers/refunded-result-is-delivered`, `tools/cases/run workers/loser-is-resumed`, `tools/cases/run workers/limiter-drops-neighbour`, `sdks/typescript/test/revocation.test.js`, and `queues.test.js`, where the tests of what is left are expected to fail.

## Cost

A run whose race shares a promise with other code journals the patch `tidewater.branches`.
