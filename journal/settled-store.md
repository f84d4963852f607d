# The settled store

Every few seconds a shard saves up to 100,000 rows with random keys, on each of three replicas. Point reads run on the
event loop, and most writes first read a key that is absent. So we want little CPU for a row, merges included, and
reads that never wait for a writer.

Figures are from `crates/storage/examples/store_cost.rs`, and a copy of it for fjall: 100 checkpoints of 100,000 rows
(30-byte keys, values of 30 to 100 bytes) on tmpfs, with reads in between, except under "Memory". Each is one run on a
busy 32-core VM; repeats differed by about 10%. Our CPU includes sorting and freeing the checkpoint; fjall's does not.

[The store at the peak](store-at-the-peak.md) has later changes to its memory, threads and merges.

## The engine

| | CPU for a row | hit p50 | miss p50 | longest read | peak resident | reopening |
|---|---|---|---|---|---|---|
| fjall 3.1, write batch, defaults | 3.4 µs | 114 µs | 123 µs | 240 ms | 380 MB | 3 ms |
| fjall, sorted ingestion, defaults | 3.9 µs | 157 µs | 217 µs | 74 ms | 181 MB | 1 ms |
| fjall, write batch, filters and indexes pinned, no compression | 3.3 µs | 11 µs | 3.7 µs | 180 ms | 406 MB | 21 ms |
| **`lsm-tree`'s tables under our manifest** | 1.2 µs | 8.9 µs | 2.1 µs | 11 ms | 161 MB | 17 ms |
| the same on ext4 | 1.1 µs | 7.6 µs | 1.8 µs | 6 ms | 162 MB | 37 ms |
| the same at 40 million rows | 1.5 µs | 12 µs | 4.2 µs | 14 ms | 300 MB | 46 ms |

We guessed that ingestion would be the cheap way to use fjall. It was not. Reading `lsm-tree`, its engine, also showed:

- It holds the lock that every read takes while it syncs a new version's files.
- Ingested tables do not pin their filters.
- It has no tiered merging, and levelled merging rewrites random keys often.
- It does not check its version file's checksum when it opens it.

We need neither its journal nor its memtable: the log and the protocol already are those. So we keep its table files
(blocks, checksums, index, filter, cache) and add a manifest and tiered merging. Readers load an immutable snapshot by
an atomic pointer. The price is that the table interface is outside the crate's semver promise, so its version is exact.

Our longest reads appear to be the scheduler's doing: in twelve runs of a million reads each, the reading thread went to
sleep between 0 and 26 times, and runs with none had maxima as long as the others. On a real disk, a read that misses
the page cache does wait for the device.

## Settings

Each row changes one thing from the first.

| | CPU for a row | hit p50 | miss p50 / p99 | |
|---|---|---|---|---|
| merge 8 runs, 12 filter bits, 4 KiB blocks, 32 MB cache | 1.50 µs | 7.2 µs | 1.5 / 9.8 µs | 913 MB on disk |
| merge 4 runs | 1.62 | 6.3 | 1.1 / 7.9 | |
| **merge 16 runs** | 1.13 | 7.7 | 1.7 / 10.9 | three replicas write, one reads |
| no filter | 1.18 | 23.8 | 28.8 / 65.8 | |
| 16 filter bits | 1.52 | 7.0 | 1.3 / 4.9 | our first choice; 12 fit more rows in the budget below |
| LZ4 | 1.92 | 9.6 | 1.6 / 14.0 | 595 MB on disk |
| 2 KiB blocks | 1.50 | 7.8 | 1.6 / 10.0 | |
| 4 MB cache | 1.31 | 6.4 | 1.3 / 7.9 | we keep 16 MB, for the next row's filters |
| filters and indexes read through the cache | 1.40 | 11.3 | 5.1 / 17.3 | used for large runs |
| copy rows, then sort them | 1.53 | 7.1 | 1.3 / 8.8 | no gain |

Merging sixteen at a time costs space: a row that every checkpoint rewrites has up to sixteen copies in each tier, and
a scan steps over deleted rows until their tier merges.

An open, idle folder with three shards adds three sleeping threads and 0.9 MB resident (2.6 MB with mimalloc's huge
pages). Merges get a thread only while they run. The store's thread runs at nice 5, and merges at nice 10.

## Memory

Over fifteen minutes and 27 million checkouts the largest node went from 280 to 359 MB. Filters and indexes take about
three bytes a row, which matches, and they stayed in memory up to 128 MB. The block cache and the row caches have fixed
sizes, the log in memory reaches back two checkpoints, and no file is mapped.

`store_cost FOLDER 680` writes 27 million rows with random keys to one shard, in checkpoints of 40,000. The machine was
overloaded, so the times are rough. Those of the first and last rows were taken side by side.

| what stays in memory | most resident in each fifth of the run, MB | miss p50 in the last tenth | reopening |
|---|---|--:|--:|
| all filters and indexes, up to 128 MB | 113, 134, 144, 197, 179 | 4.3 µs | 45 ms |
| only checkpoints' | 108, 98, 96, 94, 98 | 42 µs | 8 ms |
| **those, and the filters of runs under 2 million rows, up to 24 MB** | 100, 114, 125, 127, 99 | 9.2 µs | 9 ms |

We expected the cache alone to do. But a miss asks every run, at over a microsecond each when the filter is in pieces, and
a leader has only 33 µs for a step. Asking a small run costs as much as asking a large one, so small runs get the memory.

A filter in pieces could not say that a deleted row had never been stored, so past the old budget such marks would have
piled up. Now the writer looks the row up.

What still grows, by our count, is about 1 MB for each 27 million rows, and an open file for each 500,000. Misses also
slow down, by a microsecond or two for each large run, of which a tier has up to fifteen. A shard that takes 30,000 new
random keys a second for hours should be split.

## Damage

Opening checks each manifest, and each table's length, tail, index and filter. Data blocks are checked as they are read.
Damage found then fails the read, fails the disk and leaves a mark, so that the next start empties the folder instead of
tripping on the same block for ever. The log is emptied with the store, since it was trimmed on the store's word.
