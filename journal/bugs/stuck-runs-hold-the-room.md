# Runs that cannot end keep the room from those that can

**Open.** Hang.

## How it showed

By reading (K88, K89), and then in the simulator. In a shortage of memory, a sound run waited behind 300 of its workflow that were stuck for want of a handler. And beside a family that multiplied without end, a client's start was refused.

## Cause

A run that is stuck, or whose child has no room, cannot be evicted. [Only a few runs are exempt](runs-that-grow.md) from the limit, since each may grow and get stuck too.

## Fix

Two changes to the choice of exempt runs were tried in the simulator, and neither let the sound run end:

- Exempting the run that has gathered least, in place of the most. Before its step has run, a sound run looks like one that will get stuck.
- Exempting one more at every tick. The stuck runs then held 9 MB, and two tests of the limit on memory failed.

Nothing has been tried for the family that multiplies. A home cannot tell which run will end, so letting more through brings back the crash that the limit prevents. A fix must evict runs whose steps are under way.

## Test

`a_run_that_can_end_does_so_behind_many_that_are_stuck`, in `features/shortage.rs`, and `a_family_that_multiplies_without_end_keeps_no_other_run_out`, in `features/children.rs`. Both are expected to fail.
