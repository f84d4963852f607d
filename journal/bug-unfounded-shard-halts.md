# A new shard that has never served halts if two of its founders' logs are damaged first

**Open.** Hang.

## How it showed

In seed 5670 of the sweep of lasting faults on a cluster that has grown. Power cuts kept a new shard from being founded for some seconds. One founder's log had been damaged just before, and another's was
damaged then. The first one's other replicas had all caught up, but the shard was `HALTED` for two bad disks.

## Cause

A replica gets over damage by catching up with a leader, and this shard has had none. So its marks of damage add up.

## What is left

It needs two damaged disks between a growth and the new shard's first leader. Nothing is lost, its parent goes on serving, and `override` starts it.

A shard now [serves only once it is registered](bug-serves-before-registered.md), so one of which the register knows no leader could disregard its marks, unless it was restored.
That loosens a rule of voting, and needs `crates/models/src/founding.rs` extended first. It has not been tried.

The test is `nor_does_damage_to_a_shard_that_has_never_served`, in `crates/simulator/tests/scenarios/setting_aside.rs`. It is marked as expected to fail.
