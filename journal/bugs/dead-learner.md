# A machine that died while a replica moved to it blocked the operator's commands for ever

**Mended.** Hang.

## How it showed

A new or returning machine died while it copied. Its shards served, but stayed `NOT CAUGHT UP`, so `decommission`, `restart`,
`rebalance` and `grow` never ended.

## Cause

A move ended only by the learner's promotion, or by another learner taking its place. If no voter had to go, none was chosen.

## Fix

When the learner has been dead for as long as gets a voter replaced, or is drained, and nobody is to take its place, the
coordinator orders the move given up. The order names the members' version, so it does nothing once the learner has become a
voter. The voters do not change: it is the first half of replacing one learner by another, which was always possible.

## Test

`a_move_to_a_node_that_has_died_is_given_up`, in `crates/simulator/tests/scenarios/dead_learner.rs`, and
`a_move_to_a_node_that_dies_for_good_is_given_up`, in `stalls.rs` beside it.

## Cost

A new order, in wire version 19.
