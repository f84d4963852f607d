# Runs that filled a shard's memory waited for good for children that had no room

**Mended.** Hang.

## How it showed

In the simulator, with 2 GiB a node and four homes, nine acknowledged runs each handed 1 MB down a line of six awaited children. They did not end.

## Cause

A child may go one tier above its parent, and each tier is narrower than the last. Counted in runs, a tier has room for one up to a depth of 200.
[Counted in bytes](signal-memory.md), one large child fills several, and its own child then fits in none.

## Fix

An awaited child starts if the shard has no run of a higher tier than its parent's, so the deepest line can always go on. At four times
the room, waiting would be for good, since all the others wait for that line. So its next child fails as over a limit, with a reason that names the shard,
and the line unwinds like any other. The refusal is remembered, so no late copy starts the child.

Children of the two lowest tiers are never failed so: there a full room means that a node has lost memory, and they go on one at a time.
A run that [goes first](runs-that-grow.md) is waited for likewise, so its children start up to five times the room, and fail beyond.

## Test

`parents_that_fill_the_room_can_end_though_a_child_is_larger_than_a_tier` and `a_line_of_children_that_is_larger_than_the_room_ends`, in `crates/simulator/tests/features/memory.rs`.

## Cost

Live runs may take five eighths of a node's memory at worst, and not half, and one room more for a run that goes first.
