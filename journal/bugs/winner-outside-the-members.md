# The winner of every recovery election declined to lead

**Mended.** Hang.

## How it showed

The sweep of overrides in a shard that is always on the move found it, in seed 860 with workers. A minute after every fault had been healed, the shard had no leader.

## Cause

A suspended replica was being replaced, so the members named it neither as a voter nor as the learner. An override then gave it its vote back. It and the leader crashed before their disks knew
that this change had committed, and it was left with the longest log. So it won the recovery election, although the members in force left it out, and the Raft library panicked.

The first fix had such a winner leave the lead to another. But no other can win against the best log, so that turned the panic into a hang.

## Fix

The winner adds itself to the library's configuration as a learner, and leads as any learner does that wins a recovery election. No quorum changes. Its first commit also commits the change that makes it a voter.

## Test

Seed 860 of `a_shard_that_is_always_on_the_move_does_with_overrides_and_with_lasting_faults`. The execution is not yet staged, so a change that moves the seeds may lose it.

## A second reading, against the model

The fix is sound. In the models of suspension any replica with a log may call a recovery election, whether or not the members name it (`is_learner` in `rejoin/steps.rs`). It wins by the recovery voters of its
newest members, and commits by the members before those, in which its own acknowledgement counts only if it is a voter. The library's learner does just that. `between(PAIR, SECOND_PAIR)` and `REPLACING` search it.
The model has no override of a pair whose suspended replica is being replaced, since a learner's place is no part of its members. That changes no quorum.
