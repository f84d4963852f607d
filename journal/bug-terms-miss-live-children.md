# After a restore, a child that was already running was not held to its ancestor's terms

**Partly mended.** Wrong answer.

## How it showed

An order had started a child before the backup, and that child paid 100 after it. The list gave that call under the order's id. After the restore the child
met a price of 4,500,000, and took the outside's answer about the 100 for its own. With an idempotent effect it made a second call, under a new key.

## Cause

Terms passed from a parent to a child as that was started. A run in the backup was given only those of its own id.

## Fix

Before any shard is restored, all are read for who started whom: live runs, undecided starts and endings each name their parent. Every live run then gets the terms of its
ancestors, through those that have ended too. Terms only ever turn an answer into a failure in doubt, so an id that has had two parents counts as the child of both.
Inherited terms had no bound, though they travel with every chain. Past 16 KiB they now allow no input of their effects.

## What is left

A line is followed as far as the backup remembers it, and one step more. Beyond an ending that had expired, nothing says who that run's parent was.
It needs a call that is listed under the id of a grandparent or an earlier ancestor, a run between that had ended a whole retention before the backup, and another input after the restore.
List the run under its own id. The test is `and_also_if_the_runs_between_them_had_expired`, marked as expected to fail.

No fix has been tried. Each run could carry the key of the first of its line, which is the id that an outside is likely to know.

## Test

`a_descendant_that_was_in_the_backup_is_held_to_the_terms_that_are_listed_for_its_ancestor`, in the simulator's `features/restore_families.rs`.

## Cost

A restore reads the backup once more. If its lists have terms, it holds about 30 bytes for each child in the backup.
