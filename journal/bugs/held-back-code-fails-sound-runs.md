# Code that was held back failed runs with sound inputs

**Mended.** Wrong answer.

Found by [an independent test](../finds/token-fixes.md) of the fix of [varied poison](varied-poison.md), before any release had it.

## How it showed

Four runs crashed one outside call. The next run's input was sound, but its at-most-once call was closed. An idempotent call used up its `attempts` with none made, and failed in doubt.
After four crashes of a workflow, a parent that joined an ended run of it with the same input failed in doubt.

## Cause

A class's hold was treated like a verdict on the input itself. A call met it only after its intent was logged, and it counted as an attempt. A comparison of inputs took it for "cannot tell".

## Fix

A step whose call is held back logs no intent, and its run shows as paused. A first attempt that has its intent is made. Any later attempt, or `resolve`, waits and is not counted. A comparison heeds only verdicts on its own inputs.

## Test

`tools/cases/run http/held-back`.

## Cost

Poisonous calls wait too, where they were closed before, so each costs a restart when its time comes. A `PartialEq` that crashes on varied inputs costs a restart for each.
