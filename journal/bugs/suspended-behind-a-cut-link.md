# A replica that was cut off from its leader stayed suspended

**Mended.** Hang.

## How it showed

An [independent test of replication](../finds/replication.md) cut one link, and paused the follower at its end for 8 s. When the leader was killed 25 s later, its shards elected no other.

## Cause

Only a direct answer to Raft's messages gave the vote back, although a relayed report was enough to keep it.

## Fix

A report within the last three ticks gives it back too, if it says that the replica may vote and that its disk does not hang.

## Test

`tools/cases/run replication/suspended-behind-a-cut-link`.

## Cost

None: the reports were already sent.
