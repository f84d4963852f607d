# One loss counted twice

**Partly mended.** Wrong answer.

## How it showed

It was suspected from the guides (K32), and the simulator shows two forms of it.

- A run lost work to one cut, and its result had `rollbacks` of 2.
- A recovery's report had six discarded actions on a shard that had run three.

`actions_lost` does not count twice. The sentence that said so was out of date, and every sweep checks that count.

## Cause

A run counts the attempts that have lost work. A failover that loses nothing also begins an attempt, so one cut can take work from two. The home counted the shards' reports of that cut once, but each result also carries the attempts that its shards have discarded, in case a report is lost.

A leader counts a discarded action before that verdict is saved. If it dies, the next leader discards the action again, and the report added both counts.

## Fix

The home notes the further attempts that a counted cut has hit, and ignores those in results. A report takes the highest count among a shard's leaders, in place of their sum.

## What is left

Nothing is stored of those further attempts. So `rollbacks` can still be too high if the home fails over before the run's end, or if a shard's report is lost and its result is not. A fix would have each shard store the cuts beside the attempts, and send them with its results. That has not been tried.
The counts can be too low, as the guides say: lost work leaves no count.

## Test

`scenarios/double_counts.rs`. Its test `…is_one_rollback_though_the_home_is_away` is expected to fail.

## Cost

Eight bytes for each run in memory. If two leaders of a shard discard different orphans of one cut, the report has only the larger number.
