# A shard restarted on old disks, although the coordinator's disks were current

**Mended.** Lost data.

## How it showed

The journal had [admitted](../finds/known.md) that old disks which agree pass for the true past. If the copies were made under the shard's last leader, it served without the later commits.

## Cause

The coordinator knew each shard's incarnation and members, but not how far it had committed.

## Fix

Leaders send their commit point with each status, twice a second. From runtime version 23 on, the coordinator logs it, and gives it to a replica that reads the register. A shard whose logs all end earlier halts.

## What is left

Commits since the last report that the coordinator saved are not covered. Nor are any if the coordinator's disks are as old as the shard's.

## Cost

The coordinator logs about two small notes a second for each shard that commits. No request waits for them.

## Test

`a_shard_halts_if_its_logs_end_before_a_commit_that_the_coordinator_heard_of`, in the simulator's `scenarios/old_logs.rs`.

## A wrong guess

With the notes, Skylark's `a_machine_loses_packets` saw 22 changes of leader, where it demanded 20. They were blamed, and for a while were left out of clusters of over 32 shards.
They had only dealt that simulation anew: on nine other seeds, it saw more than 20 on four without the notes, and on six with them. [The test was wrong](../test-changes.md#a-lossy-machines-shards-are-evened-out).
