# After a restore, a listed id could expire early and call again

**Mended.** Broken promise.

## How it showed

An id's ending was nearly a week old in the backup. It then expired, and the id was used again and charged. After the restore the id
was listed, but a few hours later it was free, and the client's retry was charged once more.

## Cause

A listed id that had an ending in the backup, or the mark of an earlier restore, kept that row as it was, with its old stamp.

## Fix

The restore stamps such a row anew, so every listed id is remembered for a whole retention. An ending still answers for its id: nothing
in the list tells a later use from the one that the backup has.

## Test

`a_listed_id_stays_taken_although_its_ending_in_the_backup_was_about_to_expire`, in the simulator's `features/restore_doubts.rs`.

## Cost

The endings of listed ids are kept for up to twice as long.
