# A replica that started without its tables cut off the entries that followed them

**Mended.** Lost data.

## How it showed

An [independent test of storage](../finds/storage.md) started three nodes once with `settled-store/` unmounted. With the tables back, the shard halted, and after an override a count of 20 was 0.
Nodes that were killed half a second into such a start had not even set the entries aside.

## Cause

The replica's first record followed its empty checkpoint, so the next start began the log afresh from there. That record took one sync, and setting the log aside took many.

## Fix

The replica is dormant until the store has set the stranded log aside. After that its records *continue* the stranded log and add only the term, until it takes other entries or a snapshot. They carry no mark of this damage,
since each start sees it anew. So tables that turn up again meet their log, with no override. Writing nothing at all was the other option: it would pin the WAL for as long as the shard is halted, and lose terms that were granted.

## Test

`tools/cases/run storage/stranded_log_lost storage/store_away_at_start`, and `scenarios/stranded_logs.rs`, which crashes the nodes at each millisecond of their start.

## Cost

Such a replica begins to catch up a few syncs later. No format changes.
