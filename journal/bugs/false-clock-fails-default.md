# A default that could not be made at an earlier time failed its run

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs-2.md). A maker of Snowflake ids refused a clock that had gone back, and the run failed with "the schema must not be async". Such a schema also lost its description, and so did one whose `preprocess` throws on null.

## Cause

TypeScript [reads a value again with `Date` set back](default-is-made-anew.md), and did not expect an exception there.

## Fix

After such an exception, a workflow or a step keeps all that was filled in. An effect and a description take their second reading at the true time. The false clock throws after a million looks, since such a maker may spin instead.

## Test

`probed-defaults.test.js`.

## Cost

An effect does not notice such a default if two readings in a row agree.
