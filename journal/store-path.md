# The path of a settled row

A checkout leaves 16 rows on each of three replicas: 48 rows and 4.4 KB. At `499d1cdc` checkpoints and merges took 35 to 48 µs for them, and [the floor](floor.md) takes 6. The aim was 17.
**It is now 21 to 24, against 40 on the same host, and that counts only a row's first merge.** Compression stands in the way, and [the last section](#what-stands-in-the-way) says how.

All figures are from a 32-core Xeon virtual machine whose other cores were compiling, at load averages of 80 to 180. Runs of one binary differed by 20% and more, so smaller differences mean nothing.
The new builds had no link-time optimisation, and `499d1cdc` had.

## The shape

| where | before | now |
|---|---|---|
| a write | hashed, sought in two generations of the cache, and indexed | appended to the buffer of its *family*: one table, counter or pool, or one kind of the runtime's rows |
| the index of changed rows | every row, on every replica | only families that are read, from their first read. A follower indexes its counters and pools |
| the cache | every row that was read, absent ones too | rows from the store, counters, and an absent row at its second sight. Writes of other families pass it by |
| a checkpoint | 16,000 rows | a node's 512,000, shared among its replicas, from 16,000 to 128,000 each |
| its sort | all rows by 16 bytes, which a table's name half fills | each family alone, by eleven bytes after what its keys have in common |
| the table's writer | a block was built, and then copied | entries are encoded in the buffer that is written |
| a merge | a heap of boxed cursors, and zstd | a tree of losers over 32 bytes of each key, with LZ4 the first time and zstd later |
| an absent key | two binary searches in each run, and 12 filter bits a key | a *screen* lists one family's filters for all runs side by side, with 16 bits a key |
| a deletion | looked up in every older run | looked up while some hide nothing, and otherwise one in 32 |
| a rebuild | every row decoded, sent and compressed anew | the files' bytes, and then each later checkpoint's file |

The layout of a table stayed, but for one more kind of block. So the tables of folder format 14 need no reader of their own. The manifest, the choice of merges, the workers and the handling of damage stayed too.

## On a cluster

Three nodes on four cores, with 600 checkouts in flight, for 50 to 55 s. Each row is one run, and its figures are the threads' shares in a profile, in µs a checkout. Every answer was right.

| build | shards | checkouts | checkpoints | merges | both |
|---|---|--:|--:|--:|--:|
| `499d1cdc` | 10, one for each service | 400,000 | 18.0 | 22.3 | 40.3 |
| all of the above, but for overlapping the sort's cache misses | the same | 329,000 | 15.2 | 8.9 | 24.1 |
| with that, and the other stages' first changes | the same | 271,000 | 14.1 | 6.6 | 20.6 |
| the same build | 3, shared | 355,000 | 9.8 | 13.4 | 23.2 |

**The merges' column flatters the new builds.** With larger checkpoints, more rows are still unmerged when a run ends, and the new runs were slower for want of cores. The last row is the fairest, since most of its rows were merged once.
LZ4 is 6.5 of its 13.4. No run reached a second merge.

Writing and finding rows on the shards' and the appliers' threads went from 17.7 to 13.1 µs, by the functions' names, between the first and third rows.
The appliers' threads as a whole went from 43 to 24. Most of that is the new entry's doing, and with the store's changes alone they took 40.

## Lookups

`store_cost /dev/shm 320 4000`, with its keys given a table's name, so that they are one family. It writes 12.8 million rows, which takes them through two merges. Two runs of each, in turn. Times are medians in µs.

| | miss, at 1.3 million rows | at 9 million | at 12.8 million | hit, at 12.8 million | CPU for a row |
|---|--:|--:|--:|--:|--:|
| the store of `499d1cdc` | 0.99; 0.67 | 9.3; 2.1 | 5.2; 4.4 | 35; 35 | 1.21; 1.72 |
| the new one | 0.52; 0.47 | 0.95; 1.0 | 2.0; 1.3 | 23; 19 | 1.40; 1.12 |
| without screens | 0.60; 0.84 | 3.2; 4.2 | 4.7; 5.4 | 18; 20 | 1.00; 1.20 |
| with zstd at the first merge too | 0.42; 0.38 | 2.2; 0.81 | 1.2; 1.3 | 25; 30 | 1.31; 1.43 |

Screens make a miss three times cheaper in a large store. The last column is mostly noise: the second and third rows write in the very same way. Together they suggest a gain of a fifth once zstd has had its turn, and do not prove it.

## Compression

76 MB of a real store's blocks, in pieces of 16 KB, by the `zstd` and `lz4` commands on one core.

| | ratio | compresses, MB/s | expands, MB/s | µs for a checkout's 4 KB |
|---|--:|--:|--:|--:|
| zstd 1 | 3.45 | 178 | 569 | 22 |
| with a smaller table and longer matches | 3.44 | 186 | 579 | 21 |
| in pieces of 64 KB | 3.66 | 175 | 560 | 23 |
| zstd −1; −3; −8 | 2.76; 2.49; 2.10 | 199; 234; 350 | 778; 1,007; 715 | 20; 17; 11 |
| **LZ4** | 2.40 | 495 | 2,359 | 8 |

We had counted on [418 MB/s](tables.md#compression), which another processor gave. Here one pass of zstd costs more than the whole budget, and none of its settings comes near LZ4.

So a merge of checkpoints uses LZ4, and any later one zstd, as RocksDB's levels commonly do. A row that gets that far is spared one pass of zstd each way. **The price is disk:** until its second merge, a checkout takes about 1.7 KB in
three copies where it took 1.2, by those ratios. That is up to 255 checkpoints of each shard, which at the peak is several minutes. Up to fifteen checkpoints are plain, and these are larger than they were.

We did not take these:

- **No compression at the first merge.** It would save about 5 µs, and ten minutes of the peak would take over 70 GB.
- **zstd only while the processor has time to spare.** A store's size would depend on the load at each merge, and a saturated benchmark would look better than the system is.
- **Merging 64 runs at a time.** A week's rows would be merged once, but each shard would hold four times as many plain files, and each scan would open them all.

## Rebuilding by files

The protocol still cuts a copy into chunks, which the receiver pulls. But it no longer knows what is in them: the store gives *pieces*, and takes them on the other side. The real store's pieces are stretches of its tables, and the simulator's are rows.

- The sender checks every block as it reads it, so corruption is still found on the node that has it. If only the receiver checked, a sender's bad disk would cost a second replica its data.
- The receiver reads each table back against the same checksums, before any manifest lists it.
- Each checkpoint that is saved meanwhile is sent as one more run. The checkpoints form a linked list that only a lagging copy keeps alive, so a merge may replace a run before the copy has heard of it.
- A copy is given up if what is left to send grows by 128 MB over its first size.
- Tables of format 13 travel as entries, and are written anew.

One node of three was emptied after 155,000 checkouts on ten shards, with no load meanwhile. One run of each.

| | store, MB | sent, MB | whole after, s | the senders' main threads, CPU s | the receiver, CPU s | its new store, MB |
|---|--:|--:|--:|--:|--:|--:|
| `499d1cdc` | 125 | 233 | 2.3 | 1.57 | 2.22 | 58 |
| now | 143 | 162 | 0.8, or less: the first look came no sooner | 0.21 | 0.46 | 143 |

A copy now has the sender's dead and plain rows too, so it can be larger than the old kind was. The sender still reads on the shard's thread, with the system reading one section ahead, and nothing slows a copy when commits lag.
A rebuild under load, and one of ten minutes' data, were not timed.

## Wrong guesses

- **Appending every write blind.** A row that was overwritten then counted anew each time. A leader with a slow disk reached its limit of changed rows, and stopped before it could hand the lead over, which `rebuild_under_load` showed.
  Now a row is overwritten in place if it is large, or cached, or its family has been read. A small row that is only ever written still counts each time.
- **That larger checkpoints change nothing else.** A split walks the unsaved rows and then the store, and so sent a row twice if a checkpoint came between. With eight times as many unsaved, a test's split no longer ended in its time. A walk now meets each row once.
- **That a family's rows would stay in the processor's cache.** The endings of one checkpoint are several megabytes. Two loads had a fifth of the checkpoints' samples, and now overlap with others.

## What stands in the way

[The store under load](store-under-load.md) takes these up.

1. **Three replicas each compress the same rows.** LZ4 is 6.5 µs, and the second merge will add about 22 for zstd. Only merging once and sending the file to the followers removes that. Pieces can carry it, but the replicas' runs would have to end at the same entries.
2. **An ending is a third of the bytes,** at 480 for each checkout, and holds the order twice.
3. **The head is still encoded on the shard's thread** at each checkpoint, with the pools that have changed. The start of a backup or a split copies all unsaved keys there too, and those can now be eight times as many.
4. **Splits and backups still go row by row.** Sections now end with their family, so one service's rows can be cut from a table without decoding them. A split goes by slot, which is in the value, so the child would take all files and drop the others' rows as it merges.

Memory at 30,000 a second and a week's data were not measured. A node's changed rows are bounded at about what 32 shards had before. Filters take 2 bytes a row, only in the families that are looked up, and within the same sixteenth of memory.
