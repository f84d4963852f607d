# One shard's long merge stopped the checkpoints of all its node's shards

**Mended.** Hang.

## How it showed

An empty checkpoint of one shard waited 10.7 s, for the rest of another's merge. At full size that is minutes, in which all that the node does stays in memory.

## Cause

A shard had one merge at a time, so its new runs piled up during a long one. At 96, the store's only thread waited for that merge.

## Fix

The runs that come during a merge may be merged meanwhile, in up to three merges at once. If a shard is crowded even so, only its own changes wait, in a queue, until
a merge ends. What it takes in during that wait [is bounded](store-falls-behind.md).

## Test

`crates/storage/tests/long_merge.rs`, and `merges_that_overlap_may_end_in_any_order`.

## Cost

Up to three merging threads for a shard, at low priority, where there was one.
