# A shard restarted without confirmed work after two of its machines were restored a second time

**Mended.** Lost data.

## How it showed

In the simulator, a restored cluster confirmed an order while one replica was down. Then the other two were restored again from the same files, as by an operator
who is told to restore the machines that were missed and takes the wrong ones. The shard restarted from the third, did not know the order, and was `ok`.

## Cause

[Two empty disks halt a shard](two-bad-disks.md), because every voter saved a term before the shard's first entry. That is as true of a restored shard, but a disk that
was as a restore left it passed for a sound one that was behind.

## Fix

Such a replica is blank, like an empty one, until it takes a term. It counts as a bad disk if the best log has gone beyond the restore. If it takes a term from such a log,
it [marks itself damaged](empty-disk-forgotten.md) until it has caught up. That also covers a log that is deleted before the first checkpoint after a restore.

**The argument.** The rule only takes elections away, so the models' searches still cover all that can happen. It takes none away from sound disks: the first election after a restore
is unanimous, so no log goes beyond the restore until every voter has a later term on disk. Only a voter that an override left out is an exception, and that is one.

## Test

`features/backup.rs`: `a_shard_waits_if_two_of_its_nodes_are_restored_again_after_it_has_served`, where one such node heals.

## Cost

With two such disks a shard waits for an override, even if the third holds everything.
