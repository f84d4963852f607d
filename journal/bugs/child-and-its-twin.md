# The undos of a child that timed out reversed the second try

**Mended.** Lost data.

Found by reading the code for other forms of [the loser that undid its twin](loser-undoes-its-twin.md).

## How it showed

A child held a room and timed out. Its parent held the room again, itself or through another child. The cancelled child then released it, and the parent succeeded.

## Cause

Nothing waited for a cancelled child. A parent's journal does not have its children's steps.

## Fix

A parent goes by a child's input. A child may be the twin of another with the same workflow and input, and of a step with an undo whose key is in that input. Such work waits until the cancelled child has ended. If it began too early for that, or a child overlapped a losing step's undo, the success names it.

A cancelled child's failure also tells the keys that it has undone, so a key that it computed has the parent's step named. A first limit of 256 values made a larger input have no twins at all, which [a test of services](../finds/services.md) found.

[An independent test](../finds/twin-fixes.md) then found two things. A *winning* child that computed its key was not matched, so its work was still reversed in silence. And a loser that computed a key had every overlapping child named, even one with no step.
So a child that succeeds tells the keys of its standing steps too, and those of its children (`standing_marks.rs`). They are stored with its ending, and travel in front of its output. A new kind of failure could have carried them, but every reader of a result would have had to learn that it means success.
An awaited child that cannot tell is named if it overlapped any undo.

At first a step with no undo was told only as a try of its handler, and a spawn told nothing. [Both hid a reversal](winner-reversed-through-grandchild.md).

A spawned child that was never joined was then still judged by its input, so one that computed a loser's key was reversed in silence. It tells nothing, and may still be running.
So it now counts as having every key, and is named if any loser was undone after its start. So is a child that has left such a spawn, even if that child ended before the loser began. A spawn through `accounted_for` does not count, [in a child either](../finds/overhead-fixes.md).
This had been rejected for its needless names. But the other choice is a guess that hides a loss, and it needed a rule of its own for the keys that a loser had computed.

## What is left

Work with a computed key is named and not spared, since the key is known only once the child has ended. A spawn from before `continue_as` is to its successor as any other run is, and is not compared with that run's losers.

Making all work wait for every cancelled child was rejected, since a timeout around a stuck child would then stop its parent.

## Test

`features/twins.rs`, `features/winning_children.rs`, `features/spawned_children.rs`, and the cases `python/child_with_computed_key_is_undone`, `python/winning_child_computes_key`, `python/accounted_spawn_is_named` and `python/unrelated_child_is_named`.

## Cost

A second try waits as long as the cancelled child takes. Children's inputs stay in memory until their parent ends. A run that meets this gets the runtime's patch, which is one line in its journal.
Each key of a child takes up to 10 bytes in its ending and in its parent's journal, for 64 keys at most. They do not count against the parent's limits.
A run that spawns and later undoes a loser has the spawn in its leftovers, whatever its keys were, and a failure of that run's parent is then in doubt. A join, or `accounted_for`, avoids that.
