# Workers' decisions that waited for memory took every node down

**Mended.** Crash.

## How it showed

In [an independent test](../finds/large-values.md) (find 1), 3,000 runs in TypeScript woke at one moment, and each sent a step 900 KB. All three nodes of 1 GiB aborted, and did so again after each restart.

## Cause

A home kept every decision that a worker sent, and looked at its memory only when the decision's turn came to be journaled. A decision that had to wait was counted nowhere.
Each new leader asked for them all again.

## Fix

The home looks at its memory when the decision comes. If it is [short](runs-that-grow.md), it drops a decision of over 1 KiB and puts the run in line. A worker is asked again when the run's turn comes.
Any other decision counts toward the room at once, and is journaled without a second look. So a small decision that ends its run, and makes room, no longer waits for room.

## Test

`a_home_that_is_short_of_memory_keeps_no_large_decision…` in `crates/simulator/tests/features/large_values.rs`.

## Cost

A run whose decision is dropped is replayed in a worker, which sends the decision again.
