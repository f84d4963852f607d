# In the middle of a move, a leader that could not commit kept the lead from one that could

**Partly mended.** Hang.

## How it showed

In seed 330 of the sweep of lasting faults on grown clusters, a shard had four voters. One's disk hung, and the leader could not hear another. The fourth reached all of them.

## Cause

A voter whose disk hangs still answers heartbeats, so the leader counted three of four and stayed.

## Fix

A leader of four voters steps down if it has committed nothing for 10 s and one of them is out of its reach. It cannot win again without the hung disk's vote.
A leader may step down at any time, so the models cover it. With three voters the same faults leave no quorum to give way to.

## What is left

A reader found two faults in this fix. Neither has been run, and neither has a test yet.

- Of four voters one dies for good, while another has restarted and takes over 10 s to catch up. The leader now steps down, and the shard
  then waits for the dead one. It should stay while a replica whose admission has committed is catching up.
- The step down can come from a ping, with nothing to follow it up. A stop in the same turn may then seal entries as a follower, and panic.
  It should be made only in the replica's tick.

## Test

`a_leader_that_has_only_two_of_four_voters_gives_way_to_one_that_has_three`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

Such a shard stalls for those 10 s, and its leader's unsaved work may be rolled back.
