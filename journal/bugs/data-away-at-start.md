# Nodes that started while `nodes/` was away founded an empty cluster

**Mended.** Wrong answer.

## How it showed

`nodes/` was renamed under a running cluster. The nodes stepped down, [as they should](folder-away.md). Then they crashed, `up` started
them again, and they answered 404 for a confirmed checkout. A mount that is missing at boot does the same.

## Cause

Only a process remembered that it had had data. The next one made a new folder, though the plan beside it showed that the cluster was not new.

## Fix

A node leaves [a mark outside its data](own-folders-away.md) when it first has some. With that mark, a node that has no data
starts as a [damaged disk](unreadable-identity.md) and not as a new one. One such machine still heals unaided, as after a new disk.
Two or three halt their shards and say why. No rule of voting changes.

If all of `DIR` is away, see [the second founding](second-founding.md).

## Test

`processes/disks.rs`: `nodes_that_start_while_the_folder_of_all_their_data_is_away_found_no_cluster`, and
`one_machine_that_has_lost_the_folder_of_all_its_data_heals_unaided` as its control.

## Cost

Removing `nodes/` no longer begins a cluster again. Removing `DIR` does.
