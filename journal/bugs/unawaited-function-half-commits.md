# Half of a function that a handler did not await was logged

**Mended.** Wrong answer.

## How it showed

Found by an independent test of workers. A transfer succeeded with its debit and without its credit. A Python task had the same fault.

## Cause

The step ended while that function was between a read and a write.

## Fix

A step that would log writes first lets its own microtasks or tasks come to rest. It also waits for their open reads, so that function is logged whole. Failing the step was tried first, but a failed `Promise.all` leaves reads open in sound code too. A function that first awaits something outside is not seen.

## Test

`tools/cases/run workers/unawaited-function-half-commits`, `tools/cases/run handled_gather handled-all`, `sdks/typescript/test/round-trips.test.js` and `sdks/python/tests/test_isolation.py`.

## Cost

One tick for each TypeScript step that reads.
