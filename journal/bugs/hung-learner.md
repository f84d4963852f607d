# A move to a node whose disk hung never ended

**Mended.** Hang.

## How it showed

The sweep of lasting faults found it in one seed of twelve. A replica was to move to a node whose disk hung. The move never ended, so a shard
that had lost a voter stayed on two, though other nodes were free. `drain`, `restart` and `rebalance` timed out with "is catching up", and named nobody.

## Cause

The coordinator took every node that reported for alive, and reports need no disk. `status` listed only voters as waited for.

## Fix

A node says in its report if a flush has been under way for over 10 s, and the coordinator then counts it as silent. So it is given nothing,
and after `replace_after` a move to it is given up and its replicas are rebuilt elsewhere, as a dead node's are.

`status` and the commands now name the node that a move waits for. That also explains a move across a cut link, which waits until the link is mended.

## Test

`a_move_to_a_node_whose_disk_hangs_goes_elsewhere`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

A disk that hangs for 40 s now costs a copy of each of its replicas. Reports to the coordinator are one byte longer, in wire version 19.
