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
The simulator's checkers know nothing of expiry, so the random simulation has no such table. Two scripted stories and a case of the conformance suite cover it.

## Listing a table

A page went through two B-trees, although the store gives its rows in order, and made two allocations for each row. It is now a vector, which is sorted only where unsaved rows join it, and rows share allocations.
