# After a restore, a sleeping parent that a split had moved never woke

**Mended.** Hang.

## How it showed

[An independent test of splits and restores](../finds/split-fixes.md) found it. The parent was listed, its child ended, and it slept on.

## Cause

A restore marks a listed id on its former owners too. The child's end is told to the home that the parent began on, which took that mark for the parent's ending.

## Fix

A mark counts as no run, so the news is passed on to the shard that has the slot. So is the question whether a run still holds a child's ending.

## Test

`tools/cases/run operator/restored_parent_never_wakes`.

## Cost

None.
