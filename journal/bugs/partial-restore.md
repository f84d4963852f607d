# A restore that missed some machines, or was cut short, served empty shards

**Mended.** Lost data.

## How it showed

Six machines were restored from a backup, but for the three of one copyset. Every shard was `ok`, and 20 sold-out flights
were unknown. Likewise `up`, on the folder of a restore that had been killed, started an empty cluster.

## Cause

A restored cluster has a new coordinator, which has heard of no shard, and so let any be founded. A first start was
guessed from empty folders. And `up` took no notice of a restore's draft.

## Fix

The mark that `restore` demands in the cluster's id now says how many shards the backup had. Machines with other ids
refuse one another, so every node knows the count, even if `restore` never ran on its machine or on the coordinator's.
The coordinator lets none of those shards be founded. That only takes a way of starting away, so no vote changes. `up` never
gets ready, and it and `status` name the machines to restore. An empty folder is still welcome, so a dead disk can be replaced.

The draft is now made before the backup is even read, and becomes `nodes` as the very last step. `up` refuses a folder that
has one, and `restore` can be run on it again. A restore that is refused takes its draft back.

Shards that were restored serve meanwhile. Their answers are right, and whatever needs a missing shard waits.

## Test

`features/backup.rs`: `a_shard_that_the_restore_missed_waits_until_its_nodes_are_restored`. `processes/backup.rs`:
`up_refuses_a_folder_whose_restore_was_cut_short_…` and `a_restored_cluster_without_its_data_founds_no_shard_…`.

## Cost

A restored cluster's id is longer. A cluster file with such an id cannot start a new, empty cluster until the mark is taken off.
