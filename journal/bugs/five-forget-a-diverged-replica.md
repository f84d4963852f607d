# Five replicas forgot a diverged one if they restarted while it was down

**Mended.** Wrong answer.

## How it showed

It was suspected from reading, as K6, and a scripted simulation showed it. A halted shard served again without the work that only the diverged replica held.

## Cause

Three remember a diverged voter by having to ask it again. Five can skip it.

## Fix

They mark their disks as damaged, as they do for a diverged former member. A replica takes that mark off if the voter reports again without those commits, so emptying its folder still ends the halt.

## Test

`scenarios/divergence_of_five.rs`.

## Cost

If the others have restarted since, emptying that folder is not enough, and the shard needs an override.
