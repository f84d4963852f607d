# A search by a renamed label misses a worker's older runs

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the fixes of gathers and views](../finds/gather-fixes.md). A deploy renamed a label that a run had set. A search by the new name did not find the run.

## Cause

No command removed a label. So a run with a label that its code no longer set got no new ones from a replay.

## Fix

Adding the new names beside the old [paused runs](renamed-labels-pause-run.md). So the node now journals, with the next decision, that the old names take up no room. The index keeps them, as it does for linked code.

## Test

`tools/cases/run reports/renamed_label_is_not_found`, and `features/remote_runs/renamed_labels.rs`.

## Cost

One new command in journals, from runtime version 23. A run may have up to eight more rows in the index for each deploy that renames its labels.
