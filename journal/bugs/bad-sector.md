# One unreadable sector in a table restarted the whole node for ever

**Mended.** Broken promise.

## How it showed

With `EIO` from one block, the node stepped down at every merge, ten times in two minutes, and the table was never replaced.

## Cause

Any error that the system raised failed the whole store. But `EIO` is how a disk reports rot, and how btrfs and ZFS report a bad checksum.

## Fix

`EIO` or `EBADMSG` from *reading* a table or a manifest is damage of that shard. From a write or a sync it still fails the node. A passing fault of shared storage could now
condemn all three replicas, so their files are [set aside](verdicts-delete-data.md) first, and can be put back. While the fault lasts that fails too, and nothing is changed.

## Test

`a_table_that_the_disk_refuses_to_read_is_damage_of_its_own_shard` in `crates/storage/tests/disk/store.rs`.

## Cost

One failed read cost a rebuild of that replica, until [passing errors were told apart](passing-read-error.md).
