# A slow store was taken for a narrow link, and its replica was rebuilt 8 KiB at a time

**Mended.** Hang.

## How it showed

It came with [the fix for narrow links](narrow-link-snapshot.md). A replica whose store took 2 s for each write had not got 6 MB in two minutes.

## Cause

The sender sized each chunk by the time between two pulls. That includes the receiver's wait for its store, which no smaller chunk shortens, so chunks shrank to the least.

## Fix

The receiver says in each pull how long the last chunk took from asking to arriving, and the sender goes by that.

## Test

`a_slow_store_is_not_taken_for_a_narrow_link`, in `crates/simulator/tests/scenarios/narrow_link.rs`.

## Cost

A pull is a few bytes longer, in wire version 19.
