# A JavaScript race undid what other code held, and resumed its loser

**Partly mended.** Wrong answer.

## How it showed

Found by an independent test of workers. A `Promise.all` gave the code a charge that a race had refunded. A function that had timed out was resumed by a wait from outside it. A job that a limiter had started from a loser's job was dropped, and its run paused.

## Cause

A combinator copied its members' values, nothing checked a reader's branch, and a promise belonged to whichever branch had made it.

## Fix

A revoked result yields nothing, through any combinator. A loser is not called back by a task, nor by a promise from outside it, unless other code waits for that loser. A loser leaves alone a task that other code awaits, and a job with which another branch's older promise was resolved. [The design](../held-results.md) has the rules.

The same goes for `job.then(resolve)`. To know whose `resolve` that is, the SDK watches `new Promise` in a run that has raced a function.

What is left: a queue that calls `resolve` in a function of its own shows no link until the job ends. Until then, a job that it runs for another branch looks like one that it runs for the loser. That job is still given up with the loser that started it, and the run pauses.

## Test

`tools/cases/run workers/refunded-result-is-delivered`, `tools/cases/run workers/loser-is-resumed`, `tools/cases/run workers/limiter-drops-neighbour`, and `sdks/typescript/test/revocation.test.js`, where the test of what is left is expected to fail.

## Cost

A run whose race shares a promise with other code journals the patch `tidewater.branches`. In the code of a run that has raced a function, `promise.constructor === Promise` is false, though `instanceof` holds.
