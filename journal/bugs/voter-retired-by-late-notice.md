# A replica that was taken back could retire as it became a voter, and one bad disk then halted its shard

**Mended.** Hang.

## How it showed

In seed 302502 of the sweep of lasting faults on a cluster that has grown. One table was damaged, and its shard was `HALTED` for two bad disks. Nothing was lost.

## Cause

A replica was removed while it was paused, and was invited back at once. As it caught up, a late notice of its removal reached it, and it dropped its data. But it had just answered, and was near enough to the end
of the log, so the leader made it a voter and removed another. Until it had been filled again, its empty disk counted as the shard's one bad disk.

## Fix

A learner becomes a voter only once it holds the entry that invited it. A replica with that entry disregards any older notice. This only puts a promotion off, and the model of rejoining lets one come at any time.
A learner that starts empty has always held that entry before it answers.

## Test

`a_replica_that_is_taken_back_before_it_has_retired_is_no_voter_until_it_holds_its_invitation`, in `crates/simulator/tests/scenarios/four_voters.rs`.

## Cost

None.
