# Nodes whose own folders had been moved away founded an empty cluster

**Mended.** Lost data.

## How it showed

With the cluster stopped, `mv DIR/nodes/* elsewhere` and then `up`. Visit 60 had been confirmed, and the next was answered as the first. A disk for each
node, with none mounted, does the same. So does a mount that is missing at boot, if the data was once moved to it with that `mv`.

## Cause

[The mark](data-away-at-start.md) that told of missing data was a hidden file in `nodes/`. It stayed behind, and vouched for folders that were gone.

## Fix

Each node notes in `DIR/had-data/` that it has had data, before it first runs. If it then finds none, it counts as a damaged disk, whichever folder went.
One such node catches up, and two or three halt their shards and say why. This replaces the earlier mark. No rule of voting changes.

## Test

`processes/disks.rs`: `nodes_that_start_while_each_ones_own_folder_is_away_found_no_cluster`.

## Cost

Emptying every node's folder no longer begins a cluster again. Removing `DIR` does. A node whose folder was emptied logs an error.
At first that held [even for a cluster with nothing to lose](unused-cluster-halts.md).
