# Full disks of a shard's former members stopped new runs

**Mended.** Broken promise.

## How it showed

An independent test of storage found it. One of two short machines had been drained, and all new workflows got 503.

## Cause

The layout's preferred nodes were counted.

## Fix

The shard's members are counted.

## Test

`scenarios/short_disks.rs`, `tools/cases/run storage/short_disks_of_former_members`.

## Cost

None.
