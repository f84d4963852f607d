# By default one zone could hold three of the coordinator's five replicas

**Mended.** Hang.

## How it showed

An [independent test of replication](../finds/replication.md) made zones of three machines, one and one. After the loss of the large zone and a restart of another machine, no shard had a leader.

## Cause

The default of five counted failure domains, and ignored zones.

## Fix

For `init-cluster` and cluster files, the default is three if the shards have three replicas, there are three zones or more, and five do not fit with two in each at most. An existing cluster keeps its number.

## Test

`tools/cases/run replication/coordinator-mostly-in-one-zone`.

## Cost

Such a coordinator survives the loss of one of its machines at a time, and not of two.
