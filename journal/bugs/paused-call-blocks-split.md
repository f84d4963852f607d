# A call that fits no worker keeps a split from ending

**Open.** Hang.

## How it showed

An independent test of growth found it. `grow` exited with 3, and half of the service's keys froze for seconds, again and again.

## Cause

The call's intent is logged before a worker says that it does not fit. The split waits for it as for a call that is with the external system.

## Why it stays

It was not attempted. The freeze would have to withdraw unsent calls, and tell the new shard that they were never made.

## Test

`tools/cases/run workflows/paused_call_blocks_split`.
