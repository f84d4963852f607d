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

That left a home which had failed over, or had missed a report, to count every attempt in a result. So a shard now stores at most one new attempt of a run for each cut in a verdict.
That takes a record of its own, from runtime version 23 on, since [a replica of `6fd6bd7e` stores every attempt](../finds/cluster-fixes-last.md).

## What is left

Two shards may lose different attempts to one cut, or one shard may do so in two verdicts. `rollbacks` is then too high if the home fails over before the run's end, or if a shard's report is lost and its result is not.
A whole fix would have each shard store the cuts beside the attempts, and send them with its results. That needs new forms of every chain, of a shard's checkpoint and of a split's pieces, and has not been built.
The counts can be too low, as the guides say: lost work leaves no count.

## Test

`scenarios/double_counts.rs`. Its test `a_cut_that_takes_two_attempts_on_two_shards…` is expected to fail.

## Cost

Eight bytes for each run in memory. If two leaders of a shard discard different orphans of one cut, the report has only the larger number.
