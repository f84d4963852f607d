# A small node with very many shards that all move the largest values can still run out of memory

**Partly mended.** Crash.

## How it showed

On real processes of 2 GiB, with eight homes and eight services. 3,000 runs each sent, fetched and filed values of 900 KB, as fast as they could.
While they [waited for memory](runs-that-grow.md), a node had 1.1 GB. Once they moved it reached 2 GB within a minute, and died.

## Cause

Each limit held, but a node took seven or eight times what its heads held, where the limits reckon with five. `heaptrack` found this at the peak, of about 1.8 GB:

| | MB |
|---|--:|
| encoded heads: the last checkpoint's and the next one's, each in a buffer that had grown by doubling | 600 |
| holes in the C library's heap, which had learned to carve blocks of up to 32 MiB from it | 400 |
| logs | 320 |
| the heads themselves, and the runs' code | 230 |
| changed rows | 50 |
| the store's copy of the head that it writes, and all else | 200 |

The holes kept growing. Queues held next to nothing there, but each could take 64 MiB on each shard, as when a disk stalls.

## Fix

- A large encoding gives back the room that it has not used.
- Once a process has had a quarter of its memory, the C library maps each block of 256 KiB or more by itself, and so gives it back when it is freed (`crates/node/src/thrift.rs`).
  A program that brings its own allocator, as Skylark does, is not affected.
- A leader's queue takes large messages only up to an eighth of the memory, divided by the node's replicas: 4 MiB at least, and 64 as before at most. Small ones go by their number alone.

With these the same load stays between 0.9 and 1.45 GB, over two minutes. Earlier, results were made to stop a room sooner, and [logs to go by the node's memory](logs-outgrow-memory.md).

## What is left

With 24 shards of each service in place of 8, the same load took a node of 2 GiB to 1.95 GB, and with 32 one died. Give such nodes more memory, or fewer shards.

Probably the cause is what each home may hold beyond its room, which does not shrink with their number: the run that goes first, one that has stood aside, and the last result that was let in.
That has not been measured. To mend it, those would have to be counted for the whole node, while a home's leader knows only its own.
And the limits are still reckoned one by one, so clients that also fill [their quarter](../../docs/starting.md#memory) would use up the margin.

The test is `checks/stories/run a_hundred_shards_on_a_small_node`, which shows it by chance.

### Three shards are enough with workers

In [an independent test](../finds/large-values.md) (find 4), 3,000 runs in TypeScript each got 900 KB from a step and ended. The `tidewater` server, with 2 GiB, aborted within 15 s. Linked runs end
at once, and so never reach the limits. A worker's run keeps its result until its next decision. The server also uses mimalloc, which the fix above leaves out.

Three changes were tried on that load, each on top of the one before. Nodes aborted after each, and only the first was kept.

| change | failed allocation | peak of the surviving nodes |
|---|--:|--:|
| [a small decision never waits for memory](decisions-fill-memory.md) | 189 MB | not measured |
| blocks of 32 MiB or more come from the C library, which maps each by itself | 227 MB | 1.6 to 1.7 GB |
| mimalloc reserves 128 MiB at a time in place of 1 GiB, which `prlimit --data` counts (two runs) | 188 and 58 MB | 1.5 to 1.7 GB |

So the allocator is probably not the main cause. By reading, a node that holds all three shards has three leaders' remembered results and two rooms of runs, each four or five times: about 1.4 GB before its logs.
That was not profiled. The next thing to try is one budget for both, or checkpoints that do not copy the results.

The case `workers/results-fill-memory` shows it by chance, with 1,500 runs on nodes of 1 GiB.

## Test

`checks/stories/run all_move_the_largest`, `a_large_encoding_keeps_no_unused_room`, and `full_queues` in `crates/simulator/tests/features`.

## Cost

On a node that has used a quarter of its memory, each large block costs page faults: about a quarter fewer of these runs ended in the first minute. With less than 512 MiB for each replica, a shard that
is behind drops large steps and refuses large requests sooner. They are sent again.
