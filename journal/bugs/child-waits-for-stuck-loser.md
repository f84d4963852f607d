# A child waits for a stuck loser that may be its twin

**Open.** Hang.

## How it showed

[An independent test](../finds/engine-fixes.md) found it. A chain with an undo timed out on an external system that hung. The run's next child did not start until that system answered.

## Cause

A child's steps may have any key, and the loser's undo would reverse one that has its own. So an awaited child waits for the undos of all losers.

## Why it stays

A child that computes the loser's key and one that computes another look alike to their parent until they have ended. If both go ahead, the first loses its hold, and can only be named. A wait loses nothing.
A spawn does go ahead, unless the key is in its input.

Handing the losers' keys to the child, so that only its steps for those keys wait, would tell the two apart. It needs a message from the parent to all its descendants when each undo is over, and has not been tried.

## Test

`a_child_that_computes_another_key_does_not_wait_for_a_stuck_loser` is expected to fail. The other history is `a_child_that_computes_the_key_of_a_stuck_loser_waits_for_its_undo`.
