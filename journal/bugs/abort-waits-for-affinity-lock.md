# A restart after an abort could wait for ever for the affinity monitor's lock

**Mended.** Hang.

Found by reading.

## How it showed

Only in a unit test. The monitor allocates under its lock, so it can be stuck there behind a thread that has overflowed its stack inside the allocator.

## Cause

Before `exec`, the restarting thread took that lock to get all its cores back.

## Fix

It waits a second at most, and needs no lock to know its cores.

## Test

`a_restart_does_not_wait_for_a_monitor_that_is_stuck_with_its_lock`.

## Cost

None.
