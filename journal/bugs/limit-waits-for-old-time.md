# A rate waited for a clock that had gone back, or for a period that had been shortened

**Mended.** Hang.

## How it showed

An independent test of workflows found it. Runs waited for an hour at an idle limit.

## Cause

The dispatcher sleeps by the wall clock. And a use stores when it leaves the window.

## Fix

A dispatcher's alarm that is further off than its longest pause rings at once, from runtime version 23. No use stays in the window for longer than the present period, and a second.

## Test

`tools/cases/run workflows/limit_stalls_clock_back`, `tools/cases/run workflows/old_period_outlives_deploy`.

## Cost

None.
