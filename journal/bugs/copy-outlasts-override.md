# A copy that was begun before an override was installed after it, over newer commits

**Mended.** Lost data.

## How it showed

Found by reading, and then staged. C was copying a checkpoint from A when A died. B had an old disk, and the operator overrode the shard
with B and C. Then A's last chunk arrived. C installed the work that had been given up, and dropped its log, with an entry that it had
acknowledged to B. That entry was left on one disk, and the shard waited for A. It needs the override to pass within 5 s of the chunk before.

## Cause

A copy goes on through a change of leader, since a checkpoint holds only what is committed. An override ended it only if the new leader
offered a checkpoint of its own. One that sent its log instead, or the replica itself as the winner, left it running.

## Fix

Each chunk and each offer first ends a copy whose term lies before an override: one that a leader has told of, or that the replica's own
term has leapt by. A replica enters the override's term before it acknowledges anything in it. Ending a copy is always safe, as any may stall.

## Test

`a_copy_that_was_begun_before_an_override_is_not_installed_after_it`, in `crates/simulator/tests/scenarios/override_losses.rs`.

## Cost

None.
