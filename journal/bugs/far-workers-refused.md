# A home whose workers are far away refuses starts while it has room

**Mended.** Broken promise. The limit now grows for as long as runs do not queue: see [the gate](../gate.md). The rest of this page is from before that.

Found by [an independent test of admission with workers](../finds/admission-with-workers.md).

## How it showed

One home, on three nodes that shared two cores, got 1,000 starts a second. Its four workers' answers were delayed by 200 ms, and a flush took 8 ms. `daa18448` refused 3,344 of 10,000 starts with 503.

## Cause

A run holds its place while its worker decides, but the bound allows no time for that. So a home starts at most its fixed number of runs, here 128, in each round trip to its workers.
A slow flush hides this, since the time that is allowed for a commit covers the worker's.

## Fix

None has been tried. The bound would need the workers' distance, apart from the time that a request spends in their queues.

## Test

`a_quick_flush_leaves_room_for_far_workers_too`, in the simulator's `features/far_workers.rs`, is expected to fail.
