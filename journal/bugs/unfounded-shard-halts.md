# A new shard that has never served halts if two of its founders' logs are damaged first

**Open.** Hang.

## How it showed

In seed 5670 of the sweep of lasting faults on a cluster that has grown. Power cuts kept a new shard from being founded for some seconds. One founder's log had been damaged just before, and another's was
damaged then. The first one's other replicas had all caught up, but the shard was `HALTED` for two bad disks.

## Cause

A replica gets over damage by catching up with a leader, and this shard has had none. So its marks of damage add up.

## What is left

It needs two damaged disks between a growth and the new shard's first leader. Nothing is lost, its parent goes on serving, and `override` starts it.

**A fix was made, and undone.** A shard [serves only once it is registered](serves-before-registered.md), so one of which the register knew no leader disregarded its marks. An override of the coordinator
can make the register forget, so the marks still counted once the coordinator's log showed one. The model agreed, but there an override and its record were one step. In the code the record is a later entry,
and a winner that crashes within a flush or two never writes it. A shard with confirmed work on two damaged disks then began again empty, and answered without it, in 10 of 46 such runs. Without the fix it halts, and its files can be put back.

That takes far more faults than this wait does, but it is a wrong answer. Another try needs the record in the winner's first entry, or the parent's word that it has handed nothing over.
`and_if_a_crash_has_left_no_record_of_that_override`, in `crates/simulator/tests/scenarios/founding.rs`, failed with the fix. It and the two tests before it must hold.

The test is `nor_does_damage_to_a_shard_that_has_never_served`, in `crates/simulator/tests/scenarios/setting_aside.rs`. It is marked as expected to fail.
