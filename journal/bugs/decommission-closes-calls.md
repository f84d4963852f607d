# A drain or a decommission closed the calls that the machine had under way

**Mended.** Broken promise.

## How it showed

Independent tests of [decommissioning](../finds/fence-fixes.md) and of [draining](../finds/kills-and-splits.md) saw every slow charge fail as unresolved, with no fault.

## Cause

Calls outlive a leadership and a replica, and `drain` looked only at replicas. A node also booted again on hearing that it was decommissioned.

## Fix

A leader lists, among the nodes that its shard waits for, the former members whose calls it awaits. `drain` already waits for that list to empty.

The new boot is there to forget a false history. A node that holds no replica, and has already been in touch with one that stays, has none to hide, and goes on.

## Test

`replication/decommission-closes-calls` and `workflows/drained_machine_has_calls`.

## Cost

A drain lasts as long as its slowest call, and the shard is not `caught_up` meanwhile.
