# Two replicas that never restarted can wait for a third that came back only for a moment

**Open.** Hang.

## How it showed

It needs a shard with no leader, and a restarted replica that reports to the other two and dies again within about 300 ms. Those
two could elect a leader by themselves, but wait until the third is back. Nothing is lost.

## What to do about it

Start the third replica again, even with an empty disk, or override the shard.

## Cause

On hearing from all three, the two give up their trust for a recovery election (`protocol/src/replication/recovery_election.rs`).
That must be unanimous, so it cannot end, and trust is not taken back.

## Fix

There is none yet. Where a quorum is still trusted, it could be given time for an ordinary election, counted from when its members
first hear each other. A trial passed only with a changed test, so it proved nothing.

## Test

`crates/simulator/tests/scenarios/stalls.rs`: `two_replicas_that_never_restarted_do_without_a_third_that_came_and_went`. Marked as
expected to fail.
