# A schedule ran the times of a pause, and left other times uncounted

**Mended.** Broken promise.

## How it showed

An independent test of workflows found it. With one slow clock, a pause left no gap. And times that waited behind a full queue at a pause neither ran nor were counted.

## Cause

Commands and the timer each brought the time of their own run's home. A change moved the cursor without looking at the times that it passed.

## Fix

The row's leader tells the time, and a change first queues or counts the times up to it.

## Test

`tools/cases/run workflows/paused_times_run`, `tools/cases/run workflows/times_lost_at_pause`.

## Cost

None.
