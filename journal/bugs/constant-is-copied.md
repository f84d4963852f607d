# A program's constant was copied, and so lost its identity

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). `plan === PLANS.free` and `plan is FREE` were false, and a free plan had a price.

## Cause

[The fix for shared defaults](default-is-shared.md) copied a whole reading in TypeScript, and any frozen dataclass in Python.

## Fix

TypeScript copies only what the schema has filled in, and not an object that two readings both give. Python copies only a default that has something mutable in it.

## Test

`tools/cases/run reports/constant_is_copied reports/constant_default_is_copied`, and `sdks/typescript/test/readings.test.js`.

## Cost

TypeScript validates a value again if a default is an object. A constant that lies inside another default is still copied.
