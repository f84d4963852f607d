# A node's logs could take more memory than it had

**Mended.** Crash.

## How it showed

By reading, and then in the simulator, in two ways. A leader kept 128 MiB of log for a follower that was away, for each of its shards: twenty
busy shards on a node of 2 GiB needed only one dead machine. And a checkpoint came early only for changed rows, so a shard that overwrote a few large
rows kept five to ten seconds of its log, however much that was.

## Cause

Both limits were for one shard, and neither knew the node's memory.

## Fix

A node adds up the logs that it has in memory. While they take more than an eighth of it, each replica has an equal share of that eighth. It keeps no more
for a follower that lags, or as slack, and makes a checkpoint once it has logged half as much, or half as much as its last head took if that is more.
Neither touches safety: a log is still trimmed only as far as a saved checkpoint.

## Test

`a_log_that_changes_few_rows_is_checkpointed_before_it_fills_the_memory` and `a_leader_keeps_no_more_for_a_dead_follower_than_it_has_memory_for`,
in `crates/simulator/tests/rebuild_under_load.rs`.

## Cost

None while the logs fit. On a small node, a follower that was away is sooner sent a snapshot, and busy shards save more often.
