# Tables of our own

[The store at the peak](store-at-the-peak.md) left five things open: 3.5 KB kept for each checkout, memory that grew, syncs that we could neither see nor overlap,
scans without a bound, and cold reads on a shard's thread. The first three came from `lsm-tree`'s table writer, so we replaced it. The library still reads the tables of folder format 13.

Unless a figure says otherwise, it is from eight cores of a 32-core AMD EPYC virtual machine whose other cores were compiling. Trust its bytes, and only the ratios of its times.

## Compression

We cut a real store's tables into blocks, and compressed each alone. The goal of 1.2 KB needs a ratio of 2.9.

| | ratio | compresses, MB/s | expands, MB/s |
|---|--:|--:|--:|
| LZ4, which is all that the library has (the earlier trial) | 2.2 | | |
| zstd 1, blocks of 4 KB | 3.23 | 276 | 617 |
| 8 KB | 3.53 | 373 | 906 |
| **16 KB** | 3.75 | 418 | 1,068 |
| 32 KB | 3.87 | 491 | 1,285 |
| zstd 3, 8 KB | 3.65 | 331 | 918 |
| zstd 1 with a trained dictionary, 4 KB; 8 KB | 3.79; 3.86 | 325; 353 | 846; 1,002 |

A dictionary would make a hit three times cheaper for the same space, but needs training and a place in each table. We took 16 KB or 256 entries. Tiny rows, such as a traveler's points,
are read on every checkout by all three replicas, so they get small plain blocks. Checkpoints are plain too: the log waits for them, and they are soon merged.
So a store that is under a minute old is hardly smaller than before. A merged record takes 17 to 29 bytes, and a merged checkout about 0.9 KB in three copies.
The aim of 0.6 would need Skylark to change its rows, each of which repeats a random id and a booking code.

Two mistakes came with compression:

- **Tiers went by file size.** A merged run was then under eight times a checkpoint, and was rewritten with every next tier. A listing of a shard's files showed it. Tiers now go by the bytes before compression.
- **Each deletion expanded a block** to find the row that it hides, and a test of expiry took seven times as long. Deletions come in key order, so the last block is now tried first.

## Memory

The library pinned every table's filter, at 1.5 bytes a row, and had a block cache of a 512th of the node's memory. But nobody looks up most of Skylark's rows.
A table is now cut into sections by key, and a section's filter and index are read at its first lookup. There is no block cache. The few deletions of a failed checkout's undos read single pages
of a filter and keep nothing, or they would pull in all the rest. Most of a node's memory turned out to be [the allocator's](cpu-profile.md#memory).

## Syncs

We wanted a few syncs for the whole node, and **did not get that.** A checkpoint still makes four: its table, its manifest, and their folder twice.

| option | why not |
|---|---|
| `syncfs` twice for all waiting checkpoints | It waits for every other program's dirty pages, reports no errors before Linux 5.8, and may do nothing on FUSE. |
| one file and one manifest for the node | A shard's folder would no longer stand alone, and damage, setting aside and putting back all rely on that. |
| the manifest in the table's footer | A torn last checkpoint could not be told from a corrupt one. |
| **a thread for each shard that has work,** up to 64 | Chosen. The checkpoints of all shards wait for their syncs together. |

By arithmetic, 100 replicas make 27 checkpoints a second, which at 8 ms a sync keeps one thread waiting. With 400, the four threads that we had would have been 85% busy.

Shards fill their tiers at much the same time, so merges now take turns on two cores of a node. We did not measure that by itself.

## Overwritten rows

An overwrite makes no lookup, so nothing counts what it leaves dead. RocksDB's rule on sizes would rewrite a store that only grows. So after each eighth of a shard's bytes has changed,
we pick 32 stored entries by their bytes, and ask the newer runs for each. If half are hidden, all runs are merged. That also finds a few large deleted rows among many small ones.
It misses a large row that is overwritten by a small one, until more is written.

## Scans

A view now shows deletions, and each reader counts them against its limit. So a page may be empty, and says where to go on. One case is still read through: deleted nested rows that share a name with a row of format 13.

## Cold reads

A lookup reads with `RWF_NOWAIT`. If the page cache lacks a piece, the handler is unwound, another thread reads the row, and the step starts again.

- We did not let the handler go on with "absent", as a failed read does. It could panic or loop on a state that never was.
- We did not retry after the next flush, which needs no new input. About one start in ten passes some filter by chance, and 8 ms more for those would be the p99.
- The fetch does not bring the value back, since a checkpoint may come in between.

A real disk shows a row cold after `fadvise`, and every fifth seed has only cold rows. What it gains under load was not measured. Reads for workers still wait on the shard's thread.

## Ten minutes at 30,000 a second

One run of `448e9e27` on an otherwise idle 32-core machine, which lost 7 s to its host. It also has overlapping flushes, the delay on every sync, and 57 shards. Every answer was right, and none was refused.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p50, ms | 12.9 | 13.0 | 13.0 | 13.0 | 13.0 | 13.3 | 12.7 | 12.6 | 12.3 | 12.7 |
| p99 | 19.5 | 18.7 | 18.9 | 19.2 | 19.5 | 20.1 | 18.7 | 18.6 | 17.8 | 23.0 |
| memory, MB | 3,183 | 3,368 | 3,400 | 3,432 | 3,498 | 3,624 | 3,624 | 3,624 | 3,688 | 3,688 |
| store, MB | 2,350 | 4,289 | 6,016 | 7,948 | 9,389 | 10,891 | 12,641 | 14,199 | 15,509 | 17,346 |

That is 1.0 KB a checkout, which meets the goal. The p99 misses 15 ms, and memory misses 3 GB. The first minute is as slow as the rest, so the store's size is not the cause.
We guess that the tenth minute had the first merges of the second tier, but did not check.

An earlier run of 170 s, before the flushes and the allocator's pages changed, lost 628 s to its host. Its p99 by ten seconds was 18 ms at best, it refused 4%, mostly in its last 40 s, and it ended at 5.0 GB.
