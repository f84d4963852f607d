# An effect waited for a field that only a transform adds

**Mended.** Hang.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs-2.md). A refund was never called, since its schema made an object with an arrow function. No field was missing.

## Cause

[An effect waits if two readings of its input differ](time-default-is-refused.md). No two closures are equal, and whatever a transform adds looked like a default.

## Fix

Functions are not compared. A part that comes from the clock counts as a default only if sending something else in its place changes the reading.

## Test

`probed-defaults.test.js`.

## Cost

A name from the clock is not noticed if a transform moves it to another field, as in `6fd6bd7e`. A transform that adds something random still makes the step wait.
