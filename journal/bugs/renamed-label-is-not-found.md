# A search by a renamed label misses a worker's older runs

**Open.** Broken promise.

## How it showed

Found by [an independent test of the fixes of gathers and views](../finds/gather-fixes.md). A deploy renamed a label that a run had set. A search by the new name did not find the run.

## Cause

No command removes a label. So a run with a label that its code no longer sets gets no new ones from a replay.

## Fix

Adding the new names beside the old [paused runs](renamed-labels-pause-run.md). A fix needs a journaled command that removes a label.

## Test

`tools/cases/run reports/renamed_label_is_not_found`.
