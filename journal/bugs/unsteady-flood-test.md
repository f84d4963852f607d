# The test of floods blamed them for a handover that was due anyway

**Mended.** Unsteady test.

## How it showed

`floods_on_both_ports_move_no_leader…` failed once on a crowded host. Two shards had moved *to* the node that was flooded, which had led nothing before.

## Cause

A node that is late to start misses the first elections. The cluster is ready without its leading anything, and the coordinator gives it its shards a little later.
The test noted the leaders before that.

## Fix

It waits until each shard is led by its first replica, and only then notes the leaders and begins the floods. It demands all that it did.

## Test

That one.

## Cost

None.
