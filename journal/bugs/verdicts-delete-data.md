# A replica that was found damaged, retired or overridden deleted what could be the only copy

**Mended.** Lost data.

## How it showed

In every way that was found to lose confirmed work, the last step was a sound replica emptying itself on a wrong verdict.

## Cause

All three verdicts ended in the install of an empty checkpoint, which unlinks the old tables, and the log was then trimmed.

## Fix

The store is first told to set the replica aside: links to its tables, its manifest, and its entries since that checkpoint, as one folder under `set-aside/`.
That is skipped only for a retired replica whose last commit the leader's cuts show to be held. After an override its last *entry* must be held, since a replica hears of
commits late. For the same reason, entries that a leader overwrites after an override are set aside too.

Nothing reads that folder, and nothing removes it. A replica that has caught up proves little, as it is just when the shard has lost work that the copy matters.
`status`, a gauge and a repeated warning show its size. An item has the layout of a shard's folder, so an operator can [put it back](../../docs/operating/runbook.md#what-is-set-aside).
Copying the whole node instead was rejected: putting that back would take its other shards back in time.

## Test

`crates/simulator/tests/scenarios/setting_aside.rs`, `the_history_that_an_override_gave_up_is_set_aside`, and `what_is_set_aside_is_never_read_until_it_is_put_back_with_its_log` in the storage crate.

## Cost

A rebuild after damage needs room for the shard twice, until an operator removes the old copy. The counters that nodes exchange have a new field.
