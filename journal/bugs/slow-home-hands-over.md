# Behind a very slow home, a shard that makes calls handed over its lead again and again

**Mended.** Hang. The code that caused it has since been [deleted](../recalls.md).

## How it showed

In the simulator, each flush of a home took 12 s, and two payments came a second. The paying shard handed over and got its lead back
once a minute, and made calls only in lumps: 252 of 360. With flushes of up to 8 s it never handed over, and at 9 s once.

## Cause

A call needs [recent word from its home](call-after-kill.md), and the limit doubles when an answer is slow. Doubling threw away the word
that the shard had, and all the answers then on their way, so that none would gain by it. For one answer's time no call was cleared.
Those at the barrier were withdrawn, the leader handed over, and the next began again with the shortest limit.

## Fix

An answer counts by the limit that held when its question was asked. So it still gains nothing by a doubling, and now loses nothing.

Making new steps wait behind those that already wait for the home was tried first, and changed nothing.

## Test

`a_home_whose_answers_are_very_slow_does_not_make_the_caller_hand_over_again_and_again`, in `scenarios/late_calls.rs`.

## Cost

None. There is still one handover, since at first so slow a home looks like a stopped one. It closes no call.
