# Three restarted members waited for the newcomer of a move

**Partly mended.** Hang.

## How it showed

A [sweep of lasting faults](hung-voter-unnamed.md) left a promotion in one log, the new node's disk hung, and two members restarted. It was K69.

## Cause

A recovery election asked all four voters, although the old three share two with every quorum.

## Fix

After eight election timeouts they do without a fourth that is unreachable or hung, if the register lacks its promotion.

The first draft had no such condition, and the model lost a commit in 18 steps. The old voter had been removed, so its disk no longer counted, and it and one more were bad. No voter is removed before the register holds the four.
With the condition the model holds, with joint quorums, former members, a shared machine and three terms.

So the shard still waits if the faults come between the register's write and the removal, which is a few commits. So does the coordinator's, which has no register. An override ends both.

## Test

`the_old_three_do_without_a_fourth_voter_whose_promotion_is_only_in_a_log`, `a_recovery_election_waits_for_a_fourth_voter_that_is_in_the_register_and_says_so`, and the model's `four_voters_may_recover_without_the_newcomer…`.

## Cost

None.
