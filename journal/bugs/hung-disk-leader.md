# A leader whose disk hung did not always give way

**Mended.** Hang.

## How it showed

A disk hung without an error, either within one flush of its node's winning an election, or while one of that leader's links was cut.
The shard then committed nothing for as long as the disk hung.

## Cause

Heartbeats need no disk, and kept the others from standing. Only a leader that already served gave way for a slow disk, by a handover,
and only if both followers complained, which one could not across the cut.

## Fix

A leader steps down once a voter has been ahead of its own disk for over three seconds in which none of its flushes ended
(`replication/consensus/hung_disk.rs`). It waits longer by twice what its last flush took, so a disk that is merely slow, and may be
needed for a quorum, does not step down for ever. It cannot win again meanwhile, since its own vote counts only once it is saved.

**The argument.** A leader may stop leading at any moment. Nobody votes or answers sooner.

## Test

In `crates/simulator/tests/scenarios/stalls.rs`: `a_winner_whose_disk_hangs_before_it_serves_gives_way` and
`a_leader_whose_disk_hangs_gives_way_though_one_of_its_links_is_cut`.

## Cost

Where no handover is possible, a flush that suddenly takes over three seconds now costs an election, and the work that was unsaved.
