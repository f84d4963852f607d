# One stopped shard held up every call of an effect, even those that did not need it

**Mended.** Hang.

## How it showed

A disk was slow for a moment, while a thousand steps rested on a shard that had just stopped. Afterwards no call of that effect was made
until the shard returned.

## Cause

Intents that wait for other shards may take three quarters of the window. The window was wide while the disk was slow, and then shrank
to less than their number, so it stayed full.

## Fix

Those intents count for three quarters of the present window at most. So the backlog moves again: a step whose earlier steps are saved gets
one of the other places, and any other is parked.

## Test

`a_disk_that_was_slow_for_a_moment_does_not_make_every_call_wait_for_a_stopped_shard`, in `scenarios/late_calls.rs`.

## Cost

None.
