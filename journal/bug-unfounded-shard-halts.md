# A new shard that had never served halted if two of its founders' logs were damaged first

**Mended.** Hang.

## How it showed

In seed 5670 of the sweep of lasting faults on a cluster that has grown. Power cuts kept a new shard from being founded for some seconds. One founder's log had been damaged just before, and another's was
damaged then. The first one's other replicas had all caught up, but the shard was `HALTED` for two bad disks.

## Cause

A replica gets over damage by catching up with a leader, and this shard had had none. So its marks of damage added up.

## Fix

A shard that a growth splits off disregards its marks as long as the register knows of no leader of it, and its log shows none that was registered.

**The argument.** A shard [serves only once it is registered](bug-serves-before-registered.md), and every recovery election reads the register during the very boots that will vote. If that knows of no leader, no earlier
boot confirmed any work, so no disk can have lost any. What these boots have saved since, they still hold, and they grant no log that lacks it.

That believes the register. An override of the coordinator can make it forget, and the model then lost work that the marks would have guarded. So in a cluster whose coordinator has ever been overridden, two marks halt a new shard as before:
there, nobody can know that it never served. A replica that has just started may read the register before it hears of the override, so it heeds its marks until the coordinator has answered its status. They also halt a restored shard, and those that the cluster began with.

`crates/models/src/founding.rs` has the rule and the override, and fails without either half of it.

## Test

`nor_does_damage_to_a_shard_that_has_never_served`, in `crates/simulator/tests/scenarios/setting_aside.rs`. The limit is held by `marks_of_damage_halt_a_shard_that_was_split_off_even_if_an_override_has_made_the_register_forget_it`, and by the test after it, in `founding.rs` beside it.

## Cost

If two of the coordinator's disks go back in time unseen, which is beyond the promises, the marks no longer stand in for its register in such a shard.
