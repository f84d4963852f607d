# One shard's saved state was taken for another's

**Mended.** Hang.

## How it showed

On one node, a shard's manifest was overwritten with a neighbour's. The replica started from the neighbour's state, was found to have diverged, and
its shard halted: one bad disk did not heal. An operator who [puts an item back](../../docs/operating/runbook.md#what-is-set-aside) under the wrong number does
the same, and on all three nodes no replica would have been left to object.

## Cause

A manifest has a checksum, but only its folder's name said whose it was.

## Fix

It names its shard. In another's folder it is damage, so it is set aside whole, and that replica is rebuilt.

## Test

`rows_that_are_put_back_under_another_shards_number_are_not_taken_for_its_own` in `crates/storage/tests/disk/store.rs`.

## Cost

The manifest has a new field.
