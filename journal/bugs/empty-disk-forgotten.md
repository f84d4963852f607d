# An empty disk passed for a sound one after a restart, though it had not caught up

**Mended.** Lost data.

## How it showed

One replica had been down while the other two saved a row. One of those two was emptied, and voted in a recovery election. Then the power went, and the other
was emptied too. The shard restarted without the row, and was `ok`, although [two empty disks](two-bad-disks.md) should halt it.

## Cause

A replica knew its disk to be empty by its having no term. It gets one with its first vote or its first word from a leader, which may be long before it has a copy.

## Fix

An empty replica that takes the term of a shard that has a log marks itself [damaged](damaged-log-cut-silently.md), in the same record. That mark lasts through
restarts, until the replica has caught up. With one bad disk it changes nothing.

## Test

`scenarios/known_losses.rs`: `an_empty_disk_still_counts_after_a_restart_if_it_has_not_caught_up`.

## Cost

A shard that was restored on only one of its three disks needs an override if its first election fails after both others have voted.
