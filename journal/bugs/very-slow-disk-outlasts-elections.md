# Beside one very slow disk, one restart left shards with no leader

**Mended.** Hang.

## How it showed

[An independent test of the core under strain](../finds/strain.md) made each sync of one disk take 15 s, and restarted another machine. After 150 s, 8 of 21 shards had no leader.

## Cause

A disk counts as hung after 20 s, but elections backed off only as far as syncs of 10 s need. In between, the disk kept its vote, and each new term voided the vote or grant that it was saving.

## Fix

Recovery elections back off to 128 spans, and one is closed as soon as a voter that it waits for has restarted. That was the first attempt, and the simulator showed that it was not enough: ordinary elections had the same fault.
They now back off to 256 times, but only while a voter's flushes take 5 to 20 s. A higher limit for all [once made shards wait for minutes](recovery-elections-starve-ordinary.md). Only timers change.

## Test

`a_shard_restarts_within_ten_syncs_though_one_disk_takes_up_to_19_seconds_for_each`, in `crates/simulator/tests/scenarios/very_slow_disk.rs`.
`tools/cases/record/slow_disk_outlasts_elections.py` takes minutes, so CI leaves it out.

## Cost

After a long series of failed recovery elections, one whose message is lost holds its shard up for 58 s at most, where it was 29.
