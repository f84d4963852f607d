# A move waited for ever if its learner was cut off from the leader alone

**Mended.** Hang.

## How it showed

Found by reading, and then staged. One link was cut, between a shard's leader and the node that a replica was to move to. The shard
served, but a drain never ended, and a dead replica was never replaced.

## Cause

No relay carries Raft's messages, so the learner never kept up. The coordinator heard from it, and so never gave it up.

## Fix

A leader that has not reached its learner for 40 s hands over to a voter that is well. By then the coordinator has given up one that is dead.
It orders no handover during a move, so the lead stays there. A handover may come at any time, and no rule of voting changes.

If both voters that stay are cut off from the learner, they take turns and the move waits, with `status` naming that node. That is as it
should be: it would be no use to them as their third.

## Test

`a_move_ends_although_its_learner_is_cut_off_from_the_leader`, in `crates/simulator/tests/scenarios/dead_learner.rs`. The sweep of lasting
faults no longer takes such a learner as a reason to wait, if both other voters could promote it.

## Cost

A handover every 40 s for as long as a learner is out of reach and is not given up.
