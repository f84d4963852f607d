# One damaged inode kept a whole node down

**Partly mended.** Broken promise.

## How it showed

An [independent test of storage](../finds/storage.md) damaged one inode on ext4. The node failed at every start, and its log did not name the file.

## Cause

`EUCLEAN` was not taken for damage, and no error in reading the WAL was.

## Fix

Both are. Such a file can be neither copied nor removed, so all of `flush-log/` is moved to `set-aside/`, and a new log is marked as damaged.

## What is left

[A test of the fix](../finds/host-fixes.md) found that a damaged inode still keeps the node down if it is that of `flush-log/id`, `damaged-at`, `ended-N` or `hosts-of-NODE.json`.

## Test

`tools/cases/run storage/unreadable_table_stops_node storage/unreadable_wal_stops_node`.

## Cost

A passing `EIO` in the WALs of two nodes at their start halts their shards until the folders are put back, as it does for tables.
