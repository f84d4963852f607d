# While one replica is suspended, no other replica of its shard can be moved

**Open.** Hang.

## How it showed

It was suspected from reading, as K95, and a scripted simulation shows it. With one zone lost, a drain within another waits until the zone is back. The shards serve meanwhile.

## Cause

The members have one place for a learner, and the suspended replica holds it. A dead replica is replaced first where that is possible, but a lost zone's are not.

## What is left

A fix needs members with a suspended replica, a newcomer and a voter that leaves, which the stored record cannot hold, and a model of their quorums. It was not built.

## Test

`a_machine_can_be_drained_within_its_zone_while_another_zone_is_lost`, which is expected to fail.

## Cost

None.
