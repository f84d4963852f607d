# A JavaScript output that is `undefined` arrives as null

**Partly mended.** Wrong answer.

## How it showed

Found by an independent test of workers. A workflow tested a handler's result with `=== undefined`, as its type told it to, and made five bookings for two seats.

## Cause

JSON has no `undefined`, and the declared type kept it.

## Fix

The type of a step's or a workflow's output says null. A row that is set to `undefined` is removed, and so reads as `undefined`.

What is left: code that no compiler checks. A handler that returns nothing and one that returns `undefined` look alike, and the first must be sent as null, which other languages and stored journals expect. The reader then cannot tell it from a handler that returned null. One way is left to try: the node could keep a second spelling of null, such as one with a tab after it, which only this SDK reads as `undefined`. That would silently break the programs that test such an output with `=== null`.

## Test

`sdks/typescript/examples/mistakes.ts`. `tools/cases/run workers/undefined-comes-back-null` is expected to fail.

## Cost

Code that took such an output for `undefined` does not compile.
