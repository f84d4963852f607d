# With a shard thread stuck, its node's ingress held requests for ever, and `restart` refused the node

**Mended.** Hang.

## How it showed

23 of 60 requests got no answer in 65 s from an ingress whose `/readyz` said 200, and `restart --machine` exited with 3.

## Cause

A request went to the thread of its shard, and only that thread counted its five seconds. `restart` waited for every replica to catch up, the stuck ones too.

## Fix

The [watchdog](slow-step.md) marks a thread that has ended no turn for half a second. New requests then go to the main thread, which
reaches the new leaders. If that is the stalled one they are refused at once, and so the node is not ready. Requests that the thread
already has are woken twice a second, and time out after five. That needs no timer, which an application's own thread may lack.

`restart` no longer waits for replicas on the machine that it is about to restart. The other two must still be caught up.

## Test

`a_node_with_a_stuck_shard_thread_answers_or_refuses_each_request` and the one after its control, in `blocked_threads.rs`; and the test in `reshape/restart.rs`.

## Cost

Each request waits on one more list.
