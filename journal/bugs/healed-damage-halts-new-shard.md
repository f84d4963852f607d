# Disks that had been emptied and had caught up halted a shard that was added later

**Mended.** Hang.

## How it showed

Two machines had their logs damaged, one after the other, and each caught up. A folder that is emptied [now counts the same](own-folders-away.md).
Then the cluster grew, and the power failed before the next flush. The new shard was `HALTED` for two bad disks, until it was overridden.

## Cause

The mark of damage stays until the log has been trimmed past it, which in a quiet cluster takes long. At a start it was laid on every
replica that had no later record, and a shard that has just been added has none.

## Fix

A shard of which the disk holds nothing is spared, if the node has other replicas and all of those have got over the damage.

**The argument.** Every replica writes a record as it starts, damaged or not, and another has got over it only some flushes and round trips later. So a
shard with no record by then was not there at the damage. If its thread was stuck all that time, it starts blank, and blank disks count as bad in any
shard that is known to have served. No rule of voting changes. A model showed that a shard could serve without being known to, which is [now ruled out](serves-before-registered.md).

## Test

`scenarios/setting_aside.rs`: `damage_that_has_healed_does_not_halt_a_shard_that_is_added_just_before_a_power_cut`.

## Cost

None.
