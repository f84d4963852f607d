# A shard with three empty or damaged disks waited without saying why

**Mended.** Broken promise.

## How it showed

One table was unreadable on all three nodes. The shard rightly waited, but `status` showed `NO LEADER` with no reason and no node to wait for. With
two bad disks it shows `HALTED`, as the guide says.

## Cause

The reason is noted by the replica that would otherwise call a recovery election. With no log left, none would.

## Fix

`status` also shows the halt if all the voters answer that they are empty, and the coordinator says that the shard has had a leader. Only that report changes.
The replicas cannot always know as much, so their logs tell only of the damage.

## Test

`scenarios/known_losses.rs`: `a_shard_with_three_empty_disks_says_why_it_waits_too`.

## Cost

None.
