# `override` was refused when a large zone was lost

**Mended.** Hang.

## How it showed

An [independent test of replication](../finds/replication.md) cut the power of nine machines in three zones, and one zone never returned. `override --all` refused, so the cluster stayed down.

## Cause

Any three silent failure domains counted as room for a coordinator that had moved, although one zone can hold only two of its five replicas.

## Fix

The override counts the replicas that the silent nodes could hold, with `Layout::most_replicas_on`, as the commit probe does.

## Test

`tools/cases/run replication/override-refused-for-a-lost-zone`.

## Cost

None.
