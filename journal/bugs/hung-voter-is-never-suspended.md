# A replica whose disk hung was never suspended, and defeated an override

**Mended.** Hang.

## How it showed

An [independent test of the admitted limits](../finds/admitted.md) hung one machine's syncs, and restarted another a minute later. Every shard committed nothing, and `override` did nothing and exited with 0. It was K68.

## Cause

Heartbeats and pings need no disk. So the replica never counted as silent, and its leader saw a quorum. An override passed over shards with a leader, and would have waited for the hung replica's grant.

## Fix

A ping's answer already says how long the oldest flush has taken. Past 20 s the leader suspends that voter, by the usual three entries, and reinstates it only once it saves again. The models let a suspended replica do anything, so they needed no change.

If the second restart comes sooner, the leader steps down at those 20 s, as it would for a dead voter. An override then leaves the hung replica out if the others are a quorum, and still refuses to lose what it has committed.
The command waits for a leader that commits nothing, and fails if that lasts.

## Test

`scenarios/hung_disks.rs`, `admitted/hung_disk_then_restart` and `admitted/override_ignores_hung_disk`.

## Cost

[The case that a suspension gives up](../suspending-a-voter.md#the-case-that-is-given-up) now covers hung disks: if one of the pair dies before the disk recovers, the shard needs an override.
