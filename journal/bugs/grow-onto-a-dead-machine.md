# `grow` gave new shards to a dead machine

**Mended.** Hang.

## How it showed

An [independent test of replication](../finds/replication.md) killed one of five machines, waited for the rebuild, and added shards. Three never started, and `backup` failed.

## Cause

`grow` checked only nodes with no replica. The dead one still had one of the coordinator's five, which had nowhere to go.

## Fix

The check ignores the coordinator's replicas. A silent machine that still holds a service's replica is not refused, and a new shard waits for it, as the guide says.

## Test

`tools/cases/run replication/grow-onto-a-dead-machine`.

## Cost

`grow` refuses in this case, and changes nothing.
