# One step that took a second never committed, and kept its shard down for everyone

**Mended.** Hang.

## How it showed

A handler that spun for a second ran 302 times in three minutes, with 1,045 elections. A hundred steps of 50 ms deposed their leader too.

## Cause

A node whose thread is in the application's code answers no pings, so it was voted out before it had logged the result. The next
leader began the step again. From outside, slow code looked just like a paused process.

## Fix

Only the node can tell the two apart, so it now has a watchdog thread, which may write to the links. When it finds a shard's code in the
same turn twice running, it sends that shard's followers an *excuse* at every look. Each puts their election off by one timeout, as a
heartbeat would, so safety is not touched. A process that is paused or dead sends none, and nobody's patience grows, so the hundredth
pause is dealt with as fast as the first. Nor is a thread excused that gets nowhere: one that is stopped, or in one read of a hung disk.

The excuse is for that shard alone. The node's other shards get new leaders, as before. The slow shard puts the rest of its work off to the next
turn, so that each result leaves at once. For [up to 15 s](excused-for-everything.md) it does not hand over because of complaints, which its own code has earned.

Doubling the patience after each slow spell was the other idea. It cannot tell slow code from a pause, and runs a step several times first.

## Test

`a_step_that_takes_two_seconds_ends_and_its_shard_serves_again` in `blocked_threads.rs`; the first two in `processes/poison.rs`;
`watchdog/stopwatch.rs`; and the story `a_hundred_slow_steps_depose_no_leader`. The simulator gives code no time, and has no watchdog.

## Cost

A thread that wakes 50 times a second, a lock round the links, and a hash of each step's input. A leader that is paused in the middle of
slow code is replaced after 300 ms and not 120. One new message. Code may take [15 s at most](poisonous-run.md).
