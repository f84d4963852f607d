# Copies of shards filled a disk

**Mended.** Hang.

## How it showed

An independent test of storage found it. A node that had been away copied sixteen shards at once beside their old rows, and never caught up. And a dead machine's replicas were rebuilt on a node that was short of space.

## Cause

A copy claimed no room, and the coordinator knew nothing of space.

## Fix

A copy claims its shard's old size, or goes alone. The offer does not say the new size, so the store watches the free space, and the copy is given up before the disk is full. A copy that is given up is deleted at once. The coordinator gives a short node no replica, and replaces a newcomer that stays short.

## Test

`scenarios/short_disks.rs`, `tools/cases/run storage/catch_up_fills_disk`, `tools/cases/run storage/rebuild_fills_disk`.

## Cost

Catching up is slower on a tight disk. A shard stays a replica short while the only other node is short of space.
