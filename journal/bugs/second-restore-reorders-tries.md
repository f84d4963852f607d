# Tries from two restores of one backup were repeated in the wrong order

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. One restored cluster was declined, and the next approved. A third restore of the same backup failed the paid run in doubt.

## Cause

Tries are ordered by the run ids in their keys, and each restore drew its incarnations at random.

## Fix

A restore's incarnations lie above those of every listed key.

## Test

`tools/cases/run operator/second_restore_reorders_tries`.

## Cost

None.
