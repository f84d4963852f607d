# A node that restarted while the coordinator was down did not find shards that had moved

**Mended.** Hang.

## How it showed

An [independent test of replication](../finds/replication.md) grew a cluster to six machines, stopped the first three, and restarted a fourth. It answered 503 for shards that were `ok`.

## Cause

A node starts out believing that each shard is on its founders, and it asked other nodes only where the coordinator was.

## Fix

Until a coordinator has answered it, it also asks those nodes for the shards that it has heard nothing of.

## Test

`tools/cases/run replication/restart-without-coordinator`.

## Cost

Up to 64 more small messages each time that such a node looks for the coordinator.
