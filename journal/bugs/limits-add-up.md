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
- Once a process has had a quarter of its memory, the C library maps each block of 256 KiB or more by itself, and so gives it back when it is freed (`crates/node/src/memory/malloc_trim.rs`).
  A program that brings its own allocator, as Skylark does, is not affected.
- A leader's queue takes large messages only up to an eighth of the memory, divided by the node's replicas: 4 MiB at least, and 64 as before at most. Small ones go by their number alone.

With these the same load stays between 0.9 and 1.45 GB, over two minutes. Earlier, results were made to stop a room sooner, and [logs to go by the node's memory](logs-outgrow-memory.md).

## What is left

With 24 shards of each service in place of 8, the same load took a node of 2 GiB to 1.95 GB, and with 32 one died. Give such nodes more memory, or fewer shards.

Probably the cause is what each home may hold beyond its room, which does not shrink with their number: the run that goes first, one that has stood aside, and the last result that was let in.
That has not been measured. To mend it, those would have to be counted for the whole node, while a home's leader knows only its own.
And the limits are still reckoned one by one, so clients that also fill [their quarter](../../docs/operating/starting.md#memory) would use up the margin.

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

A later attempt found two copies that no limit reckoned with, and then profiled the case `workers/results-fill-memory`, which has 1,500 runs on nodes of 1 GiB.

- The store copied each head into its manifest's encoding, which then doubled to take the list of tables. It now writes the head from where it is. The file is the same.
- A head's own encoding grew by doubling, and mimalloc never took the unused half back. One of large values is now measured first, and gets its exact room.
- On a node of 2 GiB or less, mimalloc maps each block of over a 2,048th of the memory by itself, and reserves less at a time (`crates/node/src/memory/malloc_trim.rs`).

| with the first two, and | runs in which a node aborted | peak resident, MB | peak that `prlimit --data` counts, MB |
|---|--:|--:|--:|
| nothing else | 1 of 1 | 790 to 830 | at the limit |
| blocks of over 4 MiB mapped, once a quarter of the memory is used | 1 of 2 | 710 to 880 | 880 to the limit |
| blocks of over 512 KiB mapped and small reservations, from that point | 3 of 3 | 720 to 920 | 950 to the limit |
| the same from the start, which was kept | 0 of 5 | 620 to 790 | 770 to 890 |

A switch in mid-run fails because the heap that mimalloc has by then is of no use to mapped blocks. Three of the last five runs set the options by environment variables. The first load, of 3,000 runs on nodes of 2 GiB,
passed its one run, with 1.2 to 1.5 GB resident.

**The margin is still thin.** At the peak 580 to 700 MB are in use: 300 in encoded heads, two for each shard, 160 in the heads themselves, 100 in logs, and up to 70 in results that workers have just sent.
Only the workers' windows bound the last, so more workers could use the margin up. A node of over 2 GiB gets only the first two changes, and was not tried. So the case stays among those that may fail by chance.
Halving the share of remembered results would free about 190 MB, but would make runs wait that do not wait today.

## Test

`checks/stories/run all_move_the_largest`, `a_large_encoding_keeps_no_unused_room`, `crates/storage/tests/large_head.rs`, and `full_queues` in `crates/simulator/tests/features`.

## Cost

On a node that has used a quarter of its memory, each large block costs page faults: about a quarter fewer of these runs ended in the first minute. With less than 512 MiB for each replica, a shard that
is behind drops large steps and refuses large requests sooner. They are sent again.
With mimalloc, a node of 2 GiB or less pays those page faults from its start, for blocks of over 0.5 to 1 MiB. With results of 900 KB it took 2.6 times the CPU, and half the memory. With results of 100 KB or less, no cost stood out from the noise. A head of over 2 MiB with large values is walked twice.
