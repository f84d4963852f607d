# One step's context variables reached another's

**Mended.** Wrong answer.

## How it showed

Found by an independent test of other systems' bug reports. On a busy key, 29 of 30 guests were billed to another run's customer.

## Cause

Python ran a line's steps in one task. In TypeScript, `enterWith` on an `AsyncLocalStorage` marked the connection's own scope.

## Fix

Each step, call and run has a context of its own, with its own copy of `decimal`'s.

## Test

`tools/cases/run reports/context_leaks_between_steps`, `sdks/python/tests/test_isolation.py` and `sdks/typescript/test/round-trips.test.js`.

## Cost

In Python, a task and a turn of the loop for each step of a line.
