# Once syncs took half a second, a shard never elected a leader

**Mended.** Hang.

## How it showed

With syncs of 500 ms on one follower, killing the leader stopped the shard for good. So did one pause of 2 s, where all three
disks were that slow. With syncs of 2 s, no shard came back from a power cut.

## Cause

A vote is sent only once it is on disk. The candidate gave up after 300 to 450 ms and began a new term, which voided the vote
that was on its way. Nothing backed off. Recovery elections did, but only to 2.4 s.

## Fix

Each term of a series that commits nothing gets twice the time of the one before, up to 32 times, and by lot, so that two do not keep splitting the vote. Voters count as candidates
do, or they would spoil the candidate's term. Terms are counted one by one as a replica enters them, since their numbers jump.
A pre-vote begins no term, so a replica that was cut off comes back with no back-off. Recovery elections go on doubling to 64 times.

Only timeouts change. Who may vote, and for whom, does not, and the models let a timeout fire at any moment.

## Test

In `crates/simulator/tests/scenarios/stalls.rs`: the four stories `…_elect_a_leader_though_…`, and
`a_shard_restarts_after_a_power_cut_though_all_its_syncs_take_two_seconds`. Syncs of 3 to 10 s were tried later, with a leader killed, paused or
restarted, and with a power cut. Each shard had a leader within a minute, or within two at 10 s, where a disk counts as hung.
`shards_elect_and_restart_though_all_their_syncs_take_nine_seconds` keeps that so.

## Cost

After two or more split elections in a row, the next comes later.
