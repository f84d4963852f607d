# New nodes paused a run that had been cancelled between two tries of a chain

**Mended.** Hang.

## How it showed

[An independent test of upgrades](../finds/upgrades.md) found it. The run was winding up when its nodes were upgraded. It paused with "its journal has `hotel/release` in the chain at step 2, but its code does not".

## Cause

In `6fd6bd7e`, a join or a worker's command holds the earlier tries of a chain that is cut off, and sends their undos when it is dropped. The new build left them unheard, behind no patch.

## Fix

That change is one of the rules of runtime version 23. It is asked about only if an earlier try has done something, and something would hold it.

## Test

`tools/cases/run rust/upgrade_pauses_cancelled_retry`.

## Cost

One more line in such a run's journal.
