# After a restore, ids that the operator had listed called outside again

**Mended.** Broken promise.

## How it showed

In three ways. The list of a workflow that was deployed after the backup was refused, so it could only be left out. An id that had
been running at a split, had expired and was used again called a second time. So did the first id of a list that began with a
byte order mark, and no list could spell an id with a line break.

## Cause

Lists were checked against the backup's workflows. An id's mark went to the shard that owns its slot, but an id that was running at
a split stays with the parent for good, and the parent had no mark. And a list was read with `lines()` alone.

## Fix

With `--new-workflows`, any workflow of a known service is accepted. An id is marked in every shard that has ever owned its slot,
in former owners under the slot that they never give away, which is where they keep such an id's ending too. That needs no
new message, and a mark that nobody is sent to is never read. A line now stands for each id that it may mean: as it is, without
the mark, the carriage return or the spaces around it, and as a JSON string.

For an id that is not listed nothing can be done: only the outside knows it, and `resolve` cannot ask without closing the call.

## Test

`features/restore_doubts.rs`, the unit test in `backup/lists.rs`, and the refusals in `processes/backup.rs`.

## Cost

One more small row for a listed id for each split of its slot, until the retention is over.
