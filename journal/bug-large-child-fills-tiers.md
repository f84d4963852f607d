# Runs that filled a shard's memory waited for good for children that had no room

**Partly mended.** Hang.

## How it showed

In the simulator, with 2 GiB a node and four homes, nine acknowledged runs each handed 1 MB down a line of six awaited children. They did not end.

## Cause

A child may go one tier above its parent, and each tier is narrower than the last. Counted in runs, a tier has room for one up to a depth of 200.
[Counted in bytes](bug-signal-memory.md), one large child fills several, and its own child then fits in none.

## Fix

An awaited child starts if the shard has no run of a higher tier than its parent's, so the deepest line can always go on. That stops at four times
the room.

## What is left

A single line whose inputs take more than a whole room may still wait, until it is cancelled or the node is given more memory. Hand
children keys, and not large values. `a_line_of_children_that_is_larger_than_the_room_ends` is expected to fail.

## Test

`parents_that_fill_the_room_can_end_though_a_child_is_larger_than_a_tier`, in `crates/simulator/tests/features/memory.rs`.

## Cost

Live runs may take five eighths of a node's memory at worst, and not half.
