# With one of four voters dead and one link cut, a shard could not elect a leader

**Mended.** Hang.

## How it showed

In seed 505 of the sweep of lasting faults on grown clusters. A shard had four voters in the middle of a move, and one died. Of the other three, one reached both the others, and
the link between those was cut. The shard had no leader for as long as it stayed cut.

## Cause

Only the one in the middle could gather three votes. But the old leader had a longer log, and refused it. The old leader could not win either, since no relay carried a vote.
A recovery election needs the dead voter.

## Fix

A replica of four voters that has just been asked by a rival with a worse log asks by a relay, for ten seconds, those whom it cannot reach. They answer the same way.
It wins, cannot commit, and steps down. By then the rival has its entries, and wins in turn.

**The argument.** Only the way that a message takes has changed, and the models let any message arrive at any time, or never. No rule of voting is new.
Relaying every vote would let a replica that is heard but cannot hear win elections among three.

## Test

`three_of_four_voters_elect_a_leader_although_the_best_log_is_at_one_end_of_a_cut_link`, in `scenarios/four_voters.rs`, and that seed. The test after it draws the dead voter, the cut and the logs at random.

## Cost

A new message. A relay could make these votes up, until they were [signed](relay-forges-votes.md).
