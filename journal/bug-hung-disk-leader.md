# A leader whose disk hangs does not always give way

**Open.** Hang.

## How it showed

It needs a disk that hangs without an error, either within one flush of its node's winning an election, or while one of that
leader's links is cut. The shard then commits nothing for as long as the disk hangs. Nothing is lost.

## What to do about it

Kill the node whose disk hangs. The other two then elect a leader.

## Cause

Its heartbeats need no disk, and keep the others from standing. Giving way for a slow disk is done only by a leader that already
serves, and by a handover, which needs what the cut link cannot carry (`protocol/src/replication/failover.rs`).

## Fix

There is none yet. A leader could step down once a follower has been ahead of its own disk for some seconds, with no progress.

## Test

`crates/simulator/tests/scenarios/stalls.rs`: `a_winner_whose_disk_hangs_before_it_serves_gives_way` and
`a_leader_whose_disk_hangs_gives_way_though_one_of_its_links_is_cut`. Marked as expected to fail.
