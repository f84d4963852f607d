# While one shard is stopped, a restarted machine writes no `cluster.json`

**Open.** Hang.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

With two machines of seven dead, a third was restarted and served the other shards. Workers and clients that are given its folder need the file to start.

## Cause

`serves`, in `up/readiness.rs`, wants a leader for every shard.

## Why it stays

Scripts take the file to mean that the whole cluster serves. Workers need their addresses apart from that signal.

## Test

`tools/cases/run operator/no_cluster_json_beside_stopped_shard`.
