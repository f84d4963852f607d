# Reading a cold row poisoned the handler's locks, and failed its runs for good

**Mended.** Wrong answer.

## How it showed

In an [independent test of storage](../finds/storage.md), a handler held a `Mutex` while it read a row that had left the page cache. All later runs failed with `PoisonError`.

## Cause

The read ended the handler by unwinding, so that the thread could do other work during the fetch.

## Fix

A handler that has begun waits for its row. Answering "absent" and discarding the run was rejected, since the code could panic on that answer or keep it in a memo.
Each leader remembers up to four tables for which a handler has had to wait, and fetches the row of the step's key in those before it calls that handler again.

## Test

`tools/cases/run storage/cold_row_poisons_locks`, and `features/rows/cold.rs`.

## Cost

A shard's thread waits for the disk once for each handler and table after a change of leader, and for every cold row of a nested table that is not named by the step's key.
