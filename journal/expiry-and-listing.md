# Expiry, and listing a table

## A shorter retention

**Problem.** It is the manual's remedy for a full disk, and freed 1,280 runs a second: a pass looked at 64 endings a tick, and at more only for each new run.

A pass is now *hurried* once the retention has been shortened, or when it meets rows that are two passes overdue, which is how a new leader finds out. It then takes 1,024 endings and 4,096 rows of the index in each tick: 20,000 runs a second.
Each old ending was also looked up in the store again, although the view that found it had just been opened. Only the unsaved rows are asked now.

An ordinary pass keeps its pace, since it frees an eighth of a week at once, and should not be felt. The rate is shown in the simulator. It was not timed on real processes, where the shortest retention is an hour.

## A table with a lifetime

| option | verdict |
|---|---|
| Drop old rows in merges, as RocksDB does | No log and no pass. But replicas merge at different times, and would differ in what a step reads. Hiding rows by the time makes every read depend on a clock |
| A second row for each, sorted by deadline | A pass reads only what is due. It doubles the writes, and a row that is written again without a lifetime would still be deleted |
| A lifetime in the catalog, and a stamp on every row | Tables are not in the catalog, and every row would pay |
| **Five bytes in the row, and a pass that the store filters on its own thread** | Chosen. Other tables pay one comparison in a read. A pass reads the table eight times in a lifetime |

The deadline is in the shard's age, as an ending's is, so a clock that jumps deletes nothing. A table enters the head with its first such write, and never leaves: after its lifetime is removed, passes go on and find nothing.
Where chains are logged once, no step is stamped until an expiry has committed. A rescued step could otherwise have seen a row gone that then comes back. No test stages that.
The simulator's checkers know nothing of expiry, so the random simulation has no such table. Two scripted stories and a case of the conformance suite cover it.

## Listing a table

A page went through two B-trees, although the store gives its rows in order, and made two allocations for each row. It is now a vector, which is sorted only where unsaved rows join it, and rows share allocations.

[`tools/limits/data`](../tools/limits/README.md) at a million checkouts, on three cores of a busy host, one run each:

| rows a second | before | after |
|---|--:|--:|
| one stream | 383,000 | 461,000 |
| nine streams, on three nodes | 601,000 | 938,000 |

The host's noise is as large as that gain: another run of the old code gave 376,000 and 881,000. **The aim of a million rows a second for each node is missed.** Each node had one core, and gives about a third of that.
In a profile of the old code, 72% was on the nodes' main threads, which build, send and receive the pages, and 26% in the ingress, which decodes each record and encodes it again.
A row is still an object of its own at each of those steps, and each page waits for a flush. The next step is pages that travel as the store's packed blocks.

## A restart

A cluster with a million checkouts, 1.9 GB in all, serves 0.3 s after `up`, as one with a tenth of that does. A start opens each table and reads only its contents. Nothing was changed for it. A week's 28 million, and a cold page cache, were not tried.
