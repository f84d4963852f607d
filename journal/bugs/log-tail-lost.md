# Two WALs that had lost their last flushes, or were old copies, passed for sound

**Partly mended.** Lost data.

## How it showed

The journal had admitted it, and [an independent test](../finds/admitted.md) showed it: two logs were cut short, zeroed at the end, or replaced by old copies, and the shard served an older count with `status` all `ok`.

## Cause

Only a later flush or `ended-` vouched for a flush, and both are lost or copied with the log.

## Fix

Each node notes its last ended flush in `DIR/witness/`, outside its data folder. A log that ends before its witness is damaged: one such disk catches up, and two halt their shards.
The note follows the flush, so no crash puts it ahead. It is named by a random id in the log's folder and by the log's mark of damage. So a folder that was only away is not judged by its stand-in's flushes,
and release `6fd6bd7e`, which ignores both files, can run in between.

Checking a segment's length and demanding `ended-` were the other options. They see neither zeros nor old copies, and segments on tmpfs have no fixed length.
The length is checked as well, for the moments in which the witness is behind. On a disk every segment has its full length before its first flush, so one that ends within a flush is damaged.

## What is left

A real power cut can take the witness's last 100 ms, or twenty syncs' time on a slow disk. If just those flushes are then lost as well, the log passes for one that crashed while writing them.
For zeros the two cases leave the same bytes, so only a second sync before every acknowledgement could tell them apart. A file that is cut just after a flush passes too, since recovery leaves files like that.
An old copy of all of `DIR` brings its own witness.

## Test

`tools/cases/run admitted/log_cut_short admitted/log_tail_zeroed admitted/newest_log_file_deleted admitted/two_old_disks admitted/old_pair_answers`, and `disk/cut_short.rs` and `disk/witness.rs` in `crates/storage`, where
`a_flush_that_is_zeroed_after_a_power_cut_took_its_witness_is_known_for_damage` is expected to fail.

## Cost

One thread, a write of 38 bytes at most every 2 ms, and a sync at most every 100 ms and for at most a twentieth of the disk's time. No flush waits for them.
An old data folder leaves a copy of its WAL in `set-aside/`. Old data folders on two or three nodes of a shard need an override, even if they were put back on purpose.
