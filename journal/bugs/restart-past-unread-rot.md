# A rolling restart went on past a replica that had yet to find its rot

**Mended.** Hang.

## How it showed

By reading, and then in the simulator: a replica that restarts with a damaged table is `caught_up` until the reading in the background gets there.
`restart --rolling` then stopped the next machine. If the rot was found meanwhile, the shard had one voter left, and stopped. If the second machine
found rot too, the shard halted.

## Cause

Nothing outside the store knew whether that reading had ended.

## Fix

The store says which shards it has not yet found sound. One with rot stays so until its rows are replaced, and by then its replica is not `caught_up`,
so there is no gap. `/v1/cluster` lists such replicas as `unchecked`, and `restart` stops no other replica of their shards.

`caught_up` keeps its meaning. `up` and load tests wait for it, and should not wait for a large store to be read through.

## Test

One for each link: `a_shard_is_unchecked_from_the_start_until_its_tables_are_found_sound_or_replaced` and the next in `crates/storage/tests/disk`,
`a_replica_that_has_caught_up_but_may_yet_find_rot_is_named` in the simulator, `a_report_names_the_replicas_that_may_yet_find_rot`, and
`no_other_replica_is_restarted_while_one_may_yet_find_rot`.

## Cost

A rolling restart takes longer, by twice the time that each machine needs to read its tables. A replica's status has one more field.
