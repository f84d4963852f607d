# In the middle of a move, a leader that could not commit kept the lead from one that could

**Mended.** Hang.

## How it showed

In seed 330 of the sweep of lasting faults on grown clusters, a shard had four voters. One's disk hung, and the leader could not hear another. The fourth reached all of them.

## Cause

A voter whose disk hangs still answers heartbeats, so the leader counted three of four and stayed.

## Fix

A leader of four voters steps down if it has committed nothing for 10 s, and a voter that is out of its reach reports, by a relay, that it is
trusted. It cannot win again without the hung disk's vote. A leader may step down at any time: in the model it just takes no further step,
and no step of a follower is closed to it. With three voters the same faults leave no quorum to give way to.

The first fix did not wait for that report, and had two faults:

- One of four voters died for good, while another had restarted and took over 10 s to catch up. The leader stepped down, though only it
  could give that vote back, and the shard waited for the dead one. A dead voter sends no report, so the leader now stays.
- It stepped down on a verdict of the pings, and was deposed only later in the turn. A stop in between sealed an entry as a follower,
  and panicked. It now steps down on a message, after each of which the replica follows Raft's state.

## Test

`a_leader_that_has_only_two_of_four_voters_gives_way_to_one_that_has_three`, in `crates/simulator/tests/scenarios/stalls.rs`. For the two
faults, in `four_voters.rs`: `a_leader_waits_for_a_voter_that_is_catching_up_when_another_of_four_has_died` and
`a_leader_of_four_that_is_stuck_may_be_stopped_just_as_a_voter_dies`.

## Cost

Such a shard stalls for those 10 s, and its leader's unsaved work may be rolled back.
