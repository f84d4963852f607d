# A small node with many shards that all move the largest values can still run out of memory

**Partly mended.** Crash.

## How it showed

On real processes of 2 GiB, with eight homes and eight services. 3,000 runs each sent, fetched and filed values of 900 KB, as fast as they could.
While they [waited for memory](bug-runs-that-grow.md), a node had 1.1 GB. Once they moved it reached 2 GB within a minute, and died.

## Cause

Each limit held: a node's heads stayed at about 250 MB. But it took seven or eight times that, where the limits reckon with five. Probably the rest is
logs, changed rows, queues and links, whose limits are mostly for one shard, and what the allocator keeps. That has not been measured.

## Fix

Results stop a room sooner, one run goes first on each home, and [logs go by the node's memory](bug-logs-outgrow-memory.md). Deaths became rarer,
and the nodes start again and go on with their runs, but they still come within a few percent of their limit.

## What is left

It needs a node of about 2 GiB with many shards, all busy with values near the limit of 1 MiB. Give such nodes more memory, or fewer shards.
To mend it, measure what holds the rest, and count changed rows and queues for the whole node. The test is
`checks/stories/run all_move_the_largest`, which shows it only by chance.

## Test

The one above.

## Cost

None beyond that of the two fixes.
