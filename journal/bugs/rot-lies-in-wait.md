# Rot that nobody had read halted a shard at the next fault, though `status` had been well in between

**Mended.** Hang.

## How it showed

Nodes' files were damaged one node at a time, each time after every shard had caught up. A bit flipped in a table of node 3, which
restarted and caught up. Then node 2 lost part of its disk. Node 3 led, read its tables to rebuild node 2, and found the damage. With two
bad disks the shard [halted](../../docs/operating/runbook.md#a-halted-shard), and stayed so.

## Cause

A start checked only the end of each table. Old rows are seldom read, and the one thing that reads them all is another replica's rebuild.
So the two faults did not meet by chance: the second is what brought the first to light.

## Fix

After each start a thread of low priority reads every table through, with its index and filter, resting as long as it reads. What it finds
is damage like any other, and that replica is rebuilt while the other two are sound. Reading before the start was rejected, since every
restart would then take as long as its store is large.

Until that thread has been through, a replica can be `caught_up` and yet have rot. So can one whose table rots while it runs, until [the next reading](rot-after-the-start.md).
A second bad disk in that time halts the shard, and nothing is lost in silence.

## Test

`processes/disks.rs`: `rot_in_a_table_that_nobody_reads_is_mended_at_the_start_…`, and `an_inspection_finds_a_flipped_byte_…` in
`crates/storage/tests/disk/store.rs`.

## Cost

Each start of a node reads its whole store once, in the background.
