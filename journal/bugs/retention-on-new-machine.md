# A machine that was replaced or added cut the retention of the shards that it led to a week

**Mended.** Lost data.

## How it showed

A cluster was given a long retention by a flag, once, as the guide allows. A machine that then starts in an empty folder has only the default. In the
simulator, such a leader forgot an outcome long before its time, so its id could run again.

## Cause

[The retention was remembered](retention-forgotten.md) in each machine's plan, and each leader went by its own.

## Fix

A leader that was given a retention for this start logs it at once, with the shard's age. A split passes it on, and a backup holds it. Any other leader
goes by that or its own, whichever is longer. So only a flag or a cluster file shortens it, and [not one machine's alone](retention-in-stale-file.md).

## Test

`features/time.rs`: `a_leader_that_was_given_no_retention_keeps_to_its_shards`.

## Cost

The formats of the wire, the data folder and backups changed.
