# A node's logs could take more memory than it had

**Mended.** Crash.

## How it showed

By reading, and then in the simulator, in two ways. A leader kept 128 MiB of log for a follower that was away, for each of its shards: twenty
busy shards on a node of 2 GiB needed only one dead machine. And a checkpoint came early only for changed rows, so a shard that overwrote a few large
rows kept five to ten seconds of its log, however much that was.

On real processes there was a third. An idle replica pinned 4,096 flushes of its node's log, which with large values were 3 GB. A start reads the
whole log, so a node of 2 GiB died again and again.

## Cause

The limits were for one shard or counted flushes, and none knew the node's memory.

## Fix

A node adds up the logs that it has in memory. While they take more than a sixteenth of it, each replica has an equal share of that. It keeps no more
for a follower that lags, or as slack, and makes a checkpoint once it has logged half as much, or half as much as its last head took if that is more.
One that has pinned a sixteenth of the memory in the node's log makes a checkpoint, or writes its record again if it is idle. A follower whose log is too long applies it on its own thread, if the other is late. None of this touches safety: a log is still trimmed only as far as a saved checkpoint.

## Test

`a_log_that_changes_few_rows_is_checkpointed_before_it_fills_the_memory`, `an_idle_replica_pins_no_more_of_its_nodes_log_than_a_start_can_read` and `a_leader_keeps_no_more_for_a_dead_follower_than_it_has_memory_for`,
in `crates/simulator/tests/rebuild_under_load.rs`.

## Cost

None while the logs fit. On a small node, a follower that was away is sooner sent a snapshot, and busy shards save more often.
