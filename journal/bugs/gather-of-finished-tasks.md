# From Python 3.12, a `gather` of finished tasks charged twice or paused its run

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). A `gather` of a failed task and a charge was caught, and its fallback charged again. Both charges stood. A run that gathered finished tasks on 3.11 did not fit its journal on 3.12.

## Cause

From 3.12, `gather` hears of a finished part at once, and not a turn later. So it could end before its other tasks had begun, and commands changed their order.

## Fix

A run's futures tell `gather` that they are not done, so every version takes the way of 3.11. The run journals the patch `tidewater.gather`.

A journal of an earlier SDK does not say which Python wrote it. A run that has passed such a `gather` there keeps its Python's own way, with both faults.

## Test

`tools/cases/run reports/failed_gather_charges_twice`, `tools/cases/run reports/finished_gather_pauses_upgrade`.

## Cost

One patch for each run that gathers a finished task. From 3.12, an earlier SDK may replay such a run in another order, so going back to that SDK pauses the run until this one returns.
