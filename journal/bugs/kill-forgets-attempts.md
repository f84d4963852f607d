# A kill reset a call's attempts in the history

**Mended.** Wrong answer.

## How it showed

An independent test of workflows found it. Four attempts became one, with no cause.

## Cause

The count was kept with the chain, which a kill or a pause drops.

## Fix

It outlives the chain, and a kill logs it.

## Test

`tools/cases/run workflows/kill_forgets_attempts`.

## Cost

None.
