# In a shortage of memory, runs that race two children can wait for ever

**Open.** Hang.

## How it showed

In the simulator, among random plans with too little memory. Three hundred runs each race a child that waits for a signal against one that needs nobody. With room, all end.
In a [shortage](bug-runs-that-grow.md), none does. If the first child only sleeps for ten seconds, they end one to each such sleep.

## Cause

One run goes first, and passes that on to one child at a time. It is the one that sleeps, so the child that would win waits for memory, behind its own parent.

## What is left

It needs live runs that hold all the large results that there is memory for, and children that depend on each other, as in a race. Nothing is lost. `status` shows `SHORT OF MEMORY`, and the runs say
behind which one they wait. Cancel that one, or give the nodes more memory.

No fix has been built. Two were thought through:

- Let every awaited child go first. A run may have thousands, so the bound would be gone, and a node that runs out cannot start again.
- Let only the branches of a race go first together. But the child that sleeps can also be chosen in its own right, on another home than its parent's, and then holds up its rival
  just the same. Precedence would have to travel from a child to its parent and down again, which takes a new message.

`runs_that_race_a_child_which_sleeps_against_one_which_does_not_end_unaided`, in `crates/simulator/tests/features/shortage.rs`, shows it.
