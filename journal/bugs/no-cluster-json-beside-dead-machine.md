# With one machine dead, a rebooted machine never wrote `cluster.json`

**Mended.** Hang.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

The machine took requests, but workers that were given its folder could not start.

## Cause

`up` waited until every replica of every shard had caught up.

## Fix

A machine that has joined is also ready once, for 5 s, every shard has had a leader that commits and none has waited for one of its nodes.
The 5 s let machines that start together be ready together.

## Test

`tools/cases/run operator/no_cluster_json_beside_dead_machine`.

## Cost

The file no longer shows that other machines have caught up. A shard with no leader [still holds it back](no-cluster-json-beside-stopped-shard.md).
