# A missing result no longer fitted a nullable field

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A TypeScript run failed as a defect after its charge, where the release had booked.

## Cause

[`undefined` used to arrive as null](undefined-comes-back-null.md). Now the field that it was put in was left out.

## Fix

A field that is `undefined` is written as null if the schema refuses its absence and takes null.

## Test

`tools/cases/run reports/missing_result_fails_run`, and `sdks/typescript/test/readings.test.js`.

## Cost

None for a value that fits.
