# A run that was in memory at `finish-upgrade` kept the old rules

**Mended.** Lost data.

## How it showed

[An independent test of upgrades](../finds/upgrades.md) found it. A run waited for its first step during `finish-upgrade`, and then raced two holds of one room. The loser's undo reversed the winner.

## Cause

A flow read the runtime version from the layout that it was made with, so it learned of the upgrade only at its next replay.

## Fix

The home gives the run the cluster's version before each action and each activation. The flow's layout is now private to the code that finds addresses. A run that has met an old rule still keeps its answer.

## Test

`tools/cases/run rust/busy_run`, linked and in a worker.

## Cost

None.
