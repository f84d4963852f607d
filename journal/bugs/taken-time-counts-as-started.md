# A time that a client had taken counted as started

**Mended.** Wrong answer.

## How it showed

An independent test of workflows found it. The client's run had the schedule's own input.

## Cause

A spawn that joins succeeds like one that starts.

## Fix

A timer's spawn fails if the run is another's. A client's start under such an id is not refused: the manual offers it, and it is how a missed time is run by hand.

## Test

`tools/cases/run workflows/taken_time_counts_as_started`.

## Cost

None.
