# An output of `z.void()` failed or paused its run

**Mended.** Hang.

## How it showed

Found by an independent test of situations that other runtimes' users had met. The reason was "expected void, received null".

## Cause

`undefined` became null before the schema saw it.

## Fix

A schema that takes only one of null and `undefined` is given that one, and the ingress lets a null in for it.

## Test

`tools/cases/run reports/void_output_pauses_run`, and `sdks/typescript/test/readings.test.js`.

## Cost

None.
