# A table that rotted while its node ran halted the shard at the next rebuild

**Mended.** Hang.

## How it showed

An [independent test](../finds/admitted.md) flipped a bit in a running leader's table, and emptied a follower a minute later. The shard halted, though `status` had been all `ok`.

## Cause

Tables were [read through only after a start](rot-lies-in-wait.md).

## Fix

The reading repeats, after a rest of 25 times its own length, and of 30 s at least. A second disk that goes bad before the next reading still halts the shard.

## Test

`tools/cases/run admitted/rot_halts_rebuild`.

## Cost

A thread of low priority reads the store for at most a 26th of the time.
