# A leader whose steps were sometimes slow never gave way, however unwell its node

**Partly mended.** Broken promise.

## How it showed

Found by reading, and then staged. One step in two seconds took 20 ms. The leader's disk, or its network, then became slow, and both
followers complained. It kept the lead for good, and so would one whose outside calls had blocked a thread.

## Cause

Any step of 20 ms [excused](bug-slow-step.md) its leader from every complaint for 15 s.

## Fix

The excuse is now in proportion. The watchdog gives one for each 20 ms of slow code, and each covers slow answers and slow flushes for 640 ms,
up to 15 s. That is more than the followers take to forget such a delay. The probation that follows is excused for 15 s, as before, and a blocked
call never is. Only the time of a handover changes.

## What is left

A shard that spends over a thirtieth of its time in slow steps is still excused throughout, since its followers cannot tell that delay from a slow node's. So it
stays as slow as its leader's disk or network. If its node stops answering, or its disk hangs, it is replaced as any other. Otherwise mend or `drain` that machine.

The test is `a_leader_on_a_slow_disk_gives_way_although_a_fifth_of_its_steps_are_slow`, which is marked as expected to fail.

## Test

`crates/simulator/tests/scenarios/slow_code.rs`.

## Cost

None.
