# One damaged inode kept a whole node down

**Mended.** Broken promise.

## How it showed

An [independent test of storage](../finds/storage.md) damaged one inode on ext4. The node failed at every start, and its log did not name the file.

## Cause

`EUCLEAN` was not taken for damage, and no error in reading the WAL was.

## Fix

Both are. Such a file can be neither copied nor removed, so all of `flush-log/` is moved to `set-aside/`, and a new log is marked as damaged.

[A test of the fix](../finds/host-fixes.md) found the same for `flush-log/id`, `damaged-at`, `ended-N` and `hosts-of-NODE.json`, since nothing can be renamed over a damaged inode.
So every file of `flush-log/` is now looked at first, and a copy of the list of hosts that can be neither read nor replaced is left to the other copy.

## Test

`tools/cases/run storage/unreadable_`.

## Cost

An `EIO` that repeats in the WALs of two nodes, on storage that otherwise works, halts their shards until the folders are put back, as it does for tables. [A passing one](passing-read-error.md) does not.
