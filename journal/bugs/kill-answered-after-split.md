# A kill was answered too soon if a shard was split just then, and a call followed

**Mended.** Broken promise. The code that caused it has since been [deleted](../recalls.md).

## How it showed

In one of 400 simulated clusters whose runs were killed among crashes, stops and splits. An idempotent call was repeated after the operator had been told that its run was killed.

## Cause

A kill's reply [waits](call-after-kill.md) until the shards that could call have heard. Only the home knows which those are. A split moved the run's ending to the new shard,
which got the kill's next try, and answered it at once.

Looking for the like showed a second way. A shard of the effect's service was split after the kill and before it heard. Its word that it had heard released the reply, and the new shard then called.
Nor was that shard ever told, so if it was stopped with the step unread, it called when it came back, however late.

## Fix

For its first 8 s of serving, a shard that came from a split holds back the reply to a kill that finds its run killed already. The kill came before the split, so by then all word of the run has lapsed.
A later leader cannot tell how long ago the split was, and does the same.

And if the cluster has grown since a kill, no one shard's word shortens the wait for that reply. The telling begins again, with the new shards too, and the reply comes when all have heard, or all word of the run has lapsed.
A new shard keeps what it has heard when it takes over its keys. At first the reply always waited for the lapse, and `reshaping.rs` showed kills that timed out in a growth without a fault.

## Test

`nor_if_the_kill_is_answered_by_a_shard_that_has_just_been_split_from_the_home` and the two after it, in `scenarios/late_calls.rs`.

## Cost

On such a shard, a second kill of a run takes up to 8 s just after a split or a change of leader. So does a kill that is waiting just as the cluster grows, if some shard is stopped. No format changed.
