# A backlog of small steps kept every larger one out

**Mended.** Hang.

## How it showed

Found by reading, in [an attack on progress](../attacks-on-progress.md), and then staged in the simulator. On a node with little memory for each replica, 5,000 queued requests of 1 KB got one of 2 KB refused,
while 45,000 more small ones would have been taken. That went on for as long as the backlog did.

## Cause

Messages of up to 1.3 KB are bounded by their number. But they also counted towards the bytes at which a queue drops larger ones.

## Fix

Only the larger ones count: in a leader's queues, at the barrier, and among the tasks for workers.

## Cost

None. A queue could always hold both kinds in full, if the large came first.

## Test

`a_backlog_of_small_requests_does_not_keep_a_larger_one_out`, in the simulator's `features/full_queues.rs`.
