# The undos of a child that timed out reversed the second try

**Partly mended.** Lost data.

Found by reading the code for other forms of [the loser that undid its twin](loser-undoes-its-twin.md).

## How it showed

A child held a room and timed out. Its parent held the room again, itself or through another child. The cancelled child then released it, and the parent succeeded.

## Cause

Nothing waited for a cancelled child. A parent's journal does not have its children's steps.

## Fix

A parent goes by a child's input. A child may be the twin of another with the same workflow and input, and of a step with an undo whose key is in that input. Such work waits until the cancelled child has ended. If it began too early for that, or a child overlapped a losing step's undo, the success names it.

## What is left

A child that computes its keys, or two children with different inputs and one key, are not matched. The loser's undo then reverses the other's work, and the parent succeeds and names nothing. Those are two runs that share a key, as any two runs may: an undo that must not reverse another run's hold has to name its own hold. Making all work wait for every cancelled child was rejected, since a timeout around a stuck child would then stop its parent.

## Test

`features/twins.rs`. `tools/cases/run python/child_with_computed_key_is_undone` is expected to fail.

## Cost

A second try waits as long as the cancelled child takes. Children's inputs stay in memory until their parent ends. A run that meets this gets the runtime's patch, which is one line in its journal.
