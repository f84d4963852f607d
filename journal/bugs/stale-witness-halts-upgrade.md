# After going back, a stale witness condemned sound logs at the next upgrade

**Mended.** Hang.

## How it showed

[An independent test of upgrades](../finds/upgrades.md) found it. A cluster went back to `6fd6bd7e`. There two nodes were put back to older copies, one at a time, and caught up. At the next start of the new build every shard halted.

## Cause

The old build neither writes nor removes [the witness](log-tail-lost.md). Catching up takes fewer flushes than were lost, so the witness stayed ahead of a log that held everything.

## Fix

Each start notes its life and its first segment in the log's folder. A valid segment from there on with another life was written by a build that keeps no witness, and the log then gets a new id.
Damage cannot pass for that: it only takes segments away.

## Test

The two tests of `a_log_that_has_gone_on_without_its_witness` in `crates/storage`.

## Cost

One small file and three syncs at each start. A copy that `6fd6bd7e` was the last to write is judged by no witness, like a copy from before the first upgrade.
