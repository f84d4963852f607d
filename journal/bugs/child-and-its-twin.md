# The undos of a child that timed out reversed the second try

**Partly mended.** Lost data.

Found by reading the code for other forms of [the loser that undid its twin](loser-undoes-its-twin.md).

## How it showed

A child held a room and timed out. Its parent held the room again, itself or through another child. The cancelled child then released it, and the parent succeeded.

## Cause

Nothing waited for a cancelled child. A parent's journal does not have its children's steps.

## Fix

A parent goes by a child's input. A child may be the twin of another with the same workflow and input, and of a step with an undo whose key is in that input. Such work waits until the cancelled child has ended. If it began too early for that, or a child overlapped a losing step's undo, the success names it.

A cancelled child's failure also tells the keys that it has undone, so a key that it computed has the parent's step named. A first limit of 256 values made a larger input have no twins at all, which [a test of services](../finds/services.md) found.

## What is left

[An independent test](../finds/twin-fixes.md) found two things. A *winning* child that computes its key is not matched, so its work is still reversed in silence. And a loser that computes a key has every overlapping child named, even one with no step.
If a successful child told its keys too, both would end. That has not been tried.

Making all work wait for every cancelled child was rejected, since a timeout around a stuck child would then stop its parent.

## Test

`features/twins.rs`, and the case `python/child_with_computed_key_is_undone`. `python/winning_child_computes_key` and `python/unrelated_child_is_named` are expected to fail.

## Cost

A second try waits as long as the cancelled child takes. Children's inputs stay in memory until their parent ends. A run that meets this gets the runtime's patch, which is one line in its journal.
