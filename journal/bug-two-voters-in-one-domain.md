# During a move, one machine can hold two of a shard's four voters

**Open.** Hang.

## How it showed

It needs a machine with several nodes, or a rack, and a replica that moves from one of its nodes to another. For about 200 ms, or
for as long as the coordinator is down, two of four voters are there. If that machine dies just then, the shard stops, and an
override does not restart it.

## What to do about it

Bring that machine back with its disks. A cluster with one node in each failure domain cannot meet this.

## Cause

The coordinator may choose the newcomer from the leaving voter's own domain (`protocol/src/coordinator/placement.rs`), and the
newcomer votes before the other has left. Two of four are no quorum, even for an override.

## Fix

There is none yet. The coordinator could prefer another domain. Where there is none, an override would have to accept two of four,
which needs an argument and a model first.

## Test

`crates/simulator/tests/scenarios/stalls.rs`: `a_shard_outlives_one_machine_while_it_has_four_voters`. Marked as expected to fail.
