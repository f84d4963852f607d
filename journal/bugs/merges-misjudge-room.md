# Merges waited for room that they did not need, and took room that was not theirs

**Mended.** Broken promise.

## How it showed

An independent test of storage found it. A shard whose rows were 99% deleted kept 155 MB on a disk with 111 free. And three nodes on one disk each began a merge, and filled it.

## Cause

A merge claimed the size of its inputs, dead rows included, and only against its own process's other claims.

## Fix

If that much is not free, it claims the live bytes, by a sample. It looks at the free space as it writes, gives up in time, and rests for a random while. A merge that found no room is tried again every 2 s, also on an idle shard.

## Test

`tools/cases/run storage/dead_rows_keep_their_room`, `tools/cases/run storage/merges_fill_shared_disk`.

## Cost

One `statvfs` for each 64 KiB that is merged. A merge that is given up has written for nothing.
