# A restore used other bytes than it had checked

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. One flipped bit in a download restored 157 as 357.

## Cause

A shard's file was read once for its checksum, and again for its contents.

## Fix

It is read once.

## Test

`tools/cases/run admitted/restore_uses_unchecked_read`.

## Cost

The file is held in memory, as it was when the backup wrote it.
