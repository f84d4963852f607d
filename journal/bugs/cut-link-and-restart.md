# One cut link and one restart stopped a shard, with all three replicas up

**Mended.** Hang.

## How it showed

The link between a leader and one follower was cut, which the cluster otherwise goes round, and the other follower restarted. The
shard then had no leader for as long as the link stayed cut. So too if a shard lost its power while the link between its best
replica and the coordinator's leader was cut.

## Cause

The restarted replica gets its vote back from an entry that the far follower must take, or from a recovery election, whose caller
must hear every voter and the register. Detours carried nothing that was addressed to a replica, on the ground that either follower
makes a quorum. That is true of Raft's messages alone.

## Fix

Every other message for a replica now goes round a bad link: reports, recovery elections and their grants, catching up, snapshots,
the register's answers, overrides and inquiries. Raft and the pings still go straight.

**The argument.** Only the way that a message takes has changed. The models let any message arrive at any time, or never.

Letting any replica with an equal log stand would have mended the first story, and neither of the others.

## Test

In `crates/simulator/tests/scenarios/stalls.rs`: `a_follower_restarts_while_the_link_between_the_other_two_is_cut`,
`a_follower_restarts_while_the_best_log_is_at_one_end_of_a_cut_link` and `a_shard_restarts_though_its_link_to_the_coordinator_is_cut`.

## Cost

A replica that rejoins across a bad link has its data carried twice. In the first story the shard still stops for about three seconds.
