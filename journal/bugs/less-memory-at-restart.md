# A node that restarts with less memory loads more runs than fit

**Open.** Crash.

## How it showed

By reading (K59). In the simulator, nodes that restarted with far less memory held all their runs as before, at twice what fits. The simulator counts the bytes, and no real node has been made to die of it.

## Cause

Runs that are not asleep are part of a shard's head, which every replica loads whole. [The room](signal-memory.md) only keeps new ones out.

## Fix

None has been tried. It needs a head that is read in parts, which changes the checkpoint's format.

## Test

`nodes_that_restart_with_less_memory_load_no_more_runs_than_fit`, in `features/memory.rs`, is expected to fail.
