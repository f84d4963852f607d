# During a move, one machine can hold two of a shard's four voters

**Partly mended.** Hang.

## How it showed

It needs a machine with several nodes, or a rack, and a replica that moves from one of its nodes to another. For about 200 ms, or
for as long as the coordinator is down, two of four voters are there. If that machine dies just then, the shard stops, and an
override does not restart it.

## Cause

The coordinator may choose the newcomer from the leaving voter's own domain (`protocol/src/coordinator/placement.rs`), and the
newcomer votes before the other has left. Two of four are no quorum, even for an override.

## Fix

The coordinator now takes the newcomer from a fourth domain, if one has a node for that service. That leaves clusters of exactly
three domains with spare nodes in them.

No order of single changes helps there: between the old three and the new three lie either two voters or these four. The two that stay
would have to count as a quorum of the four, as in Raft's joint consensus. That changes the arguments for rejoining and for the
coordinator's commit probe, and needs a model first.

## Test

In `crates/simulator/tests/scenarios/stalls.rs`: `a_replica_is_rebuilt_on_another_machine_where_there_is_one`.

## What is left

It needs a replica to move between two nodes of one failure domain, for want of a fourth domain or on its way home, and that domain to die in the 200 ms for which both vote.
The shard then stops, and no override restarts it. Nothing is lost. Bring that machine back with its disks. A cluster with one node in each domain cannot meet this.
The test is `a_shard_outlives_one_machine_while_it_has_four_voters`, marked as expected to fail.

## Cost

None.
