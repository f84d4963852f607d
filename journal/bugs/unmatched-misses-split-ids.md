# `restore:unmatched` missed ids that had stayed behind in a split

**Mended.** Wrong answer.

## How it showed

Sixteen runs were in memory during a split, ended and expired. Their ids were charged again after a backup. The restored cluster named 5 of the 16 listed calls, so 11 customers would have had no refund. [An independent test of the operator's manual](../finds/operators-manual.md) found it.

## Cause

A restore leaves a mark in every shard that has had an id's slot. A search showed only the mark of the slot's last owner, and only if the id was not delegated. A delegated id starts in the parent, which does not know that it is delegated, so both shards hid their marks.

## Fix

The survey of the backup reads every head, so the restore knows where each listed id would start. It writes index rows for that one mark. A search shows a mark that is indexed and not delegated by a later split. The marks that prevent a second call are unchanged.

## Cost

One or two more reads of the store for each id that is shown. No format changes.

## Test

`an_unmatched_id_is_named_although_it_stayed_behind_in_a_split`, in the simulator's `features/restore_unmatched_splits.rs`. The script that first showed the bug needs a fast clock and 90 s, and is not kept.
