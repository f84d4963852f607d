# A flipped bit in the middle of a log was cut off in silence, and two such logs lost confirmed work

**Mended.** Lost data.

## How it showed

One bit was flipped in each of two logs while the third replica was behind. Visit 21 had been confirmed, the next was answered as 11, and `status` said `ok`.

## Cause

Recovery took the first bad checksum for a torn write, and deleted all that followed. The replica then looked merely behind.

## Fix

Each frame has a stamp that says which flushes had ended when it began. The stamp's checksum is not chained, so it can be found beyond a break, whatever was hit. If one says that
the first unreadable flush had ended, no crash explains it. Counting later frames would not do, since flushes overlap and their depth can be changed.

The log is then copied to `set-aside/`, an error is logged, and a mark is saved *before* anything is cut. The mark's file is always there, so the loss of the log's folder shows too.
Each replica reports itself damaged, and says so in its records, until it holds its leader's admission entry. A damaged table does the same.

A recovery election is not called, short of an override, if a quorum of its voters is damaged or empty, since a commit may have been on them alone. That only
takes elections away, so the models' safety stands. With one bad disk it never applies.

Damage to the very last flushes, or a log cut short at its end, cannot be told from a crash: a crash can leave the same bytes. That is an old disk.

## Test

`a_shard_with_two_damaged_logs_waits_through_any_restart_until_it_is_overridden` in the scenarios, and `crates/storage/tests/recovery.rs`. Every simulated start now asserts that what a crash left is not taken for damage.

## Cost

16 bytes a flush and one a record. The formats of the log and of reports change. Two damaged disks need an operator even if the third is complete. A start reads up to two more segments.
