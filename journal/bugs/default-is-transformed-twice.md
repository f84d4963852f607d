# A Zod default was transformed twice

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A default of 5 dollars was read as 50,000 cents.

## Cause

[To journal a random default](default-is-made-anew.md), the SDK put all of the schema's output back into its input.

## Fix

The filled value is read back. If that reading differs, only the changing fields that do read back are filled.

## Test

`tools/cases/run reports/default_is_transformed_twice`, and `sdks/typescript/test/readings.test.js`.

## Cost

A default that both changes and is transformed into something else is not journaled.
