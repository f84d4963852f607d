# A leader whose steps were sometimes slow never gave way, however unwell its node

**Partly mended.** Broken promise.

## How it showed

Found by reading, and then staged. One step in two seconds took 20 ms. The leader's disk, or its network, then became slow, and both
followers complained. It kept the lead for good, and so would one whose outside calls had blocked a thread.

## Cause

Any step of 20 ms [excused](slow-step.md) its leader from every complaint for 15 s.

## Fix

The excuse is now in proportion. The watchdog gives one for each 20 ms of slow code, and each covers slow answers and slow flushes for 640 ms,
up to 15 s. That is more than the followers take to forget such a delay. The probation that follows is excused for 15 s, as before, and a blocked
call never is. Only the time of a handover changes.

That left a shard with over a thirtieth of its time in slow steps excused throughout. Its followers cannot tell that delay from a slow node's, but for its disk the leader can.
It now times its flushes only while its main thread is running, and compares them with each follower's. If they have lost a second against those, that follower's
complaint counts, whatever the code does. Both must still complain, so a leader with no excuse behaves as before.

## What is left

Such a shard is still excused for a slow network, or a shortage of processor time, and stays as slow as its leader. If its node stops answering, or its disk hangs, it is replaced as any other.
Otherwise mend or `drain` that machine.

The same measure was worked through for the network, and not built. It has a grain of one round of pings, and slow code adds up to two, so 60 ms of delay cannot be told from none.
And a starved thread does not run either, so it would be let off. Handing over now and then regardless would put every node on probation in turn, and move their other shards too.
A fix needs the host to stamp each ping as it is read and each answer as it is written.

The test is `a_leader_on_a_slow_network_gives_way_although_a_fifth_of_its_steps_are_slow`, which is marked as expected to fail.

## Test

`crates/simulator/tests/scenarios/slow_code.rs`.

## Cost

None.
