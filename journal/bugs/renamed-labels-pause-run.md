# Renaming labels paused a worker's run

**Mended.** Hang.

## How it showed

Found by [an independent test of the fixes of gathers and views](../finds/gather-fixes.md). A deploy renamed four of a workflow's five labels. A run in flight paused at the fifth, since a run has at most eight. No release had the bug.

## Cause

[An earlier fix](view-keeps-old-build.md) added a replay's labels while there was room. The old names stayed, so none was left for a later label.

## Fix

A replay adds no new label while the journal has one that the code no longer sets.

## Test

`tools/cases/run reports/renamed_labels_pause_run`.

## Cost

[A search by the new name missed such a run](renamed-label-is-not-found.md). So this rule now holds only until `finish-upgrade`.
