# A cut link between a shard's two voters stopped it, with all three machines up

**Mended.** Hang.

## How it showed

An [independent test of replication](../finds/replication.md) paused one machine until it was suspended, cut the link between the other two, and resumed it. No shard had a leader while the link was cut.

## Cause

A pair needs both its voters for every commit. It relayed Raft's messages only once its log named a third voter, and that entry needs a leader.

## Fix

Any pair that has been in force for 2 s relays them, if the partner is heard only through a relay.

## Test

`tools/cases/run replication/pair-with-a-cut-link`.

## Cost

Such a pair's messages take one more hop.
