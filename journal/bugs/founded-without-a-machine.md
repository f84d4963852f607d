# A new cluster of six machines served while one of them had never been started

**Mended.** Broken promise.

## How it showed

The guide says that a new cluster serves once all of its nodes are up, since any of them might know that it is not new. From six machines
on, the coordinator and one copyset served without the last.

## Cause

A founding asked the same commit probe as a restart of the coordinator, which does without one machine. The argument for that
counts on two sound disks, and at a founding there are none.

## Fix

While the caller's log is empty, the probe needs every node. No other shard is founded, or restarted after a restore, without the coordinator.
That only takes elections away. `status` and the log name the nodes that are missing, and an override still founds the cluster without them.

## Test

`scenarios/commit_probe.rs`: `a_new_cluster_is_founded_only_once_all_of_its_nodes_are_up`.

## Cost

Availability: a first start, also after a restore, waits for a machine that is dead.
