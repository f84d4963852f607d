# During a move, one machine can hold two of a shard's four voters

**Mended.** Hang.

## How it showed

It needs a machine with several nodes, or a rack, and a replica that moves from one of its nodes to another. For about 200 ms, or
for as long as the coordinator is down, two of four voters are there. If that machine dies just then, the shard stops, and an
override does not restart it.

## Cause

The coordinator may choose the newcomer from the leaving voter's own domain (`protocol/src/coordinator/placement.rs`), and the
newcomer votes before the other has left. Two of four are no quorum, even for an override.

## Fix

The coordinator now takes the newcomer from a fourth domain, if one has a node for that service. That leaves clusters of exactly
three domains with spare nodes in them.

No order of single changes helps there: between the old three and the new three lie either two voters or these four. So while the leaving voter
and the fourth share a domain, the four are Raft's joint consensus: a quorum is a majority of the old three and of the new three. That is any
three, as before, or the two that stay. It holds for commits, elections and overrides alike. Every replica reads it off the members and the
layout, in which a node never changes its domain.

**The argument.** The one new quorum meets every other: of the four, of the old three and of the new three. The rest follows from that.

- An admission commits in a quorum without the restarted replica, which shares a member with any quorum that its earlier boot was in.
- A commit is still on two disks, and a recovery election still asks all four.
- The confirmation is held by two of the old three, so they cannot elect a leader unaware of the fourth.
- The coordinator's shard may drop a dead voter in place of the leaving one. Here that can only be the fourth, since the rest must be in
  different domains, and that is the same move backwards. That the other three hold the confirmation used to follow from its commit, and is now checked.

The model has these quorums, and passes its searches of a replacement with them: with a bad disk, an override, former members, and three terms.
If any two domains were a quorum, it would lose a commit. It also has the move backwards, with these quorums and without, while another
leader may be finishing the move forwards. That is safe because those that stay must hold the confirmation of the very leader that removes a voter:
with any earlier one's, a term has two leaders. And it passes with both disks of the shared machine bad at once.

If the domain is dead for good, the two that stay serve. If one of them restarts too, an override now starts the shard. The coordinator's
own shard keeps its four voters until one of the dead nodes is started again, which may be on an empty folder.

## Test

In `crates/simulator/tests/scenarios/stalls.rs`: `a_replica_is_rebuilt_on_another_machine_where_there_is_one` and
`a_shard_outlives_one_machine_while_it_has_four_voters`. In `four_voters.rs`:
`an_override_restarts_a_shard_whose_machine_with_two_voters_is_dead_for_good`, `a_machine_with_two_voters_comes_back_with_empty_disks` and
`no_other_two_of_four_voters_commit_anything`. The sweep of lasting faults now demands that those two do.

## Cost

A change of protocol, in wire version 20. During such a move a commit may be on two disks, as at any other time, and not on three.
