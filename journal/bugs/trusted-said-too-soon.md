# A replica said that it had caught up one flush before its disk stopped counting as bad

**Mended.** Broken promise.

## How it showed

In seed 661 of the sweep of a [moving shard](../simulation.md#a-shard-on-the-move). A replica with a damaged log won a recovery election, said that it was
trusted, and crashed. Then a second replica got an empty disk. Nothing was lost, but the shard halted for two bad disks and needed an override.
The guarantees count a bad disk only until its replica has caught up.

## Cause

A follower says so once the record that clears its mark is on disk. The winner of a recovery election said so at once.

## Fix

A winner whose disk is marked says so after that flush, too. It votes and leads just as before.

## Test

`a_winner_whose_disk_was_bad_says_that_it_has_caught_up_only_once_that_disk_does`, in `crates/simulator/tests/scenarios/recovery_elections.rs`.

## Cost

None.
