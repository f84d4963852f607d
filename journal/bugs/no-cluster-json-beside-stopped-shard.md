# While one shard is stopped, a restarted machine writes no `cluster.json`

**Mended.** Hang.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

With two machines of seven dead, a third was restarted and served the other shards. Workers and clients that are given its folder need the file to start.

## Cause

`up/readiness.rs` wanted a leader for every shard.

## Fix

A machine of a cluster that had begun before its start is also ready once, for 15 s, some shard has committed and none that commits has waited for this machine.
A second file for workers was the other option. Every SDK and every team's script would have had to learn of it.

## Test

`tools/cases/run operator/no_cluster_json_beside_stopped_shard`.

## Cost

After a restart, the file no longer shows that every shard serves. `status` does. A new or restored cluster, and one on a single host, still wait for all.
