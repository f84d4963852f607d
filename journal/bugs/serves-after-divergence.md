# A shard went on answering after a replica had shown that it lacked confirmed work

**Mended.** Wrong answer.

## How it showed

`status` said `DIVERGED`, and the other two replicas went on serving: a seat that was sold could be sold again.

## Cause

It was chosen so. Only the replica with the lost work stopped.

## Fix

That replica goes on reporting. A member that hears it, and lacks its commits, gives up the lead and its trust. So it takes a
recovery election to go on, and [none is called](two-bad-disks.md) while the last report of any node tells of such commits. That
lasts through restarts if the replica is a member, since the election needs it. The shard goes on if that node reports again from
another disk, or if an operator stops it and overrides. Giving up trust only takes steps away from a replica, so [the model](../model-checks.md#rejoining) covers it.

No election needs a *former* member. So a member that hears of such commits from one marks itself [damaged](damaged-log-cut-silently.md),
which lasts through restarts. Only an override ends that.

## Test

`scenarios/divergence.rs`, which also gets the lost work back from that one disk.

## Cost

Availability: such a shard waits for an operator.
