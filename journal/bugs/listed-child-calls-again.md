# After a restore, a listed child called again when its parent's id was used again

**Mended.** Wrong answer.

## How it showed

An order spawned an agent, which paid. After the backup the order's id expired and was used again, so the agent ran again and paid.
The bank knew only the agent's id, and that was listed. After the restore the client sent the order again, and the agent paid once more,
whatever the amount.

## Cause

An id was put in doubt by a mark in the place of its ending. One that had an ending got no mark, since that ending answers for it. But a child's ending
answers only to the run that started it: a later run under the parent's id replaces it, and that found no mark. A child that was running in the
backup lost its mark in the same way, when its ending was written over it.

## Fix

An ending says whether its id was listed, and with what terms. The restore writes that into the endings that it finds, and into the starts of live runs, which pass it on to
theirs. A child that replaces such an ending is in doubt. Its own ending is not listed, so the doubt does not go on for ever.

A mark under a key of its own would have left the formats alone. But a later split moves a row with its id, while a run that is live then stays behind.

## Test

`a_listed_child_that_had_ended_in_the_backup_is_in_doubt_when_its_parents_id_is_used_again` and `so_is_one_that_was_running_in_the_backup`, in the
simulator's `features/restore_families.rs`.

## Cost

A start and an ending each have one more byte, in the log, the store and a backup.
