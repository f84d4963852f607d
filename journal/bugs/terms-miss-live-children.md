# After a restore, a child that was already running was not held to its ancestor's terms

**Mended.** Wrong answer.

## How it showed

An order had started a child before the backup, and that child paid 100 after it. The list gave that call under the order's id. After the restore the child
met a price of 4,500,000, and took the outside's answer about the 100 for its own. With an idempotent effect it made a second call, under a new key.

## Cause

Terms passed from a parent to a child as that was started. A run in the backup was given only those of its own id.

## Fix

Each child carries its line of ancestors from its start: the workflow of each, and a hash of its id. A restore gives every live run the terms that are listed for
any of them. The first fix traced the line through the backup's runs and endings instead, and lost it at an ending that had expired. Ids tell nothing, as applications choose them.

A workflow may spawn its successor for ever, so a line names its first run and the latest 31. Of those between it keeps the workflows, and the run
gets the terms of every listed id of those. Terms only ever turn an answer into a failure in doubt, so too many give no wrong answer.
Inherited terms had no bound, though they travel with every chain. Past 16 KiB they now allow no input of their effects.

## Test

`a_descendant_that_was_in_the_backup_is_held_to_the_terms_that_are_listed_for_its_ancestor` and the three after it, in the simulator's `features/restore_families.rs`.

## Cost

A live child holds 16 bytes for each ancestor, up to about 512, and other runs and chains one byte. So the wire's, the store's and the backup's formats change.
After a restore, a run with over 32 ancestors may fail a step in doubt because of a stranger's terms.
