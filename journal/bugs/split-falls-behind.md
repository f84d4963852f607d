# A busy shard was never split while its load lasted

**Mended.** Hang.

## How it showed

With a flush of 100 ms and 4,500 checkouts a second, a split had 19,000 rows to go after 10 s, and 125,000 after 100 s.

## Cause

The parent sent 64 KiB, and waited for the child to save it. A shard that was written to faster than that made each round longer
than the last. The last round then froze with the largest backlog of all, and timed out.

## Fix

While the child saves one batch, the parent reads ahead for the next: three bytes for each that the shard writes, whichever side
they are for, since the first walk meets them all. It reads at most 512 KiB in a turn, and a batch has about 2 MiB at most. An idle
shard is copied as gently as before. Rows that were read ahead go before any that are read later, so their order holds.

The copy now gains on up to 2 MiB of moving rows for each flush and round trip, 32 times as much as it did. Past that it
[slows the writers](split-never-catches-up.md).

## Test

`features/busy_split.rs`, and the story `a_busy_shard_is_split_while_its_load_lasts` on real processes.

## Cost

A busy shard spends more of each turn on its split, for a shorter time.
