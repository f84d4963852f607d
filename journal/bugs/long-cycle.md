# A cycle of over 32 waiting runs did not show as paused

**Partly mended.** Hang.

## How it showed

By reading (K86), and then in the simulator: a line of 100 children whose last joined its founder waited for ever, and all showed as running.

## Cause

A child's step names only the nearest 32 of the runs that wait for it.

## Fix

It also names the eight greatest ids of the rest. So the cycle's greatest gets all the way round, as in Chang and Roberts's election. No message has changed its form.

## What is left

Eight runs with greater ids that wait for the cycle from outside crowd that one out. Passing a label the other way, as Mitchell and Merritt do, needs a new message, and assumes that a run waits for one other.

## Test

`features/long_cycles.rs`, in which `so_does_a_long_ring_for_which_many_others_wait` is expected to fail.

## Cost

Eight more ids in the steps of a run that over 32 others wait for.
