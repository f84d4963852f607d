# Two replicas that never restarted waited for a third that came back only for a moment

**Mended.** Hang.

## How it showed

A shard had no leader, and a restarted replica reported to the other two and died again. Those two could have elected a leader by
themselves, but waited until the third was back.

## Cause

After four election spans without a leader, any three reports began a recovery election. Granting one gave up trust, which only a
leader gives back. The election must be unanimous, so without the third it could not end.

## Fix

A trusted replica that grants a recovery election stays trusted. It only makes a *pledge*: it votes only for the voters whom that election
asks, or for a log that has reached that election's term. So two trusted replicas of three can elect a leader, whatever becomes of the caller.
Only a voter that is being removed may have to wait for it, if it has the best log.

**The argument.** To a trusted voter, a grant is one of Raft's votes: for a later term, and a log as good as its own. What is special is that the
winner trusts the restarted voters without waiting for a commit. They hold all that was committed, as before. But an earlier boot of one, X, may
have voted in a term above the election's, and lost that with its disk. That vote must never make a leader.

- It has not made one yet, or a good disk would have known that term, and refused the grant.
- If its candidate is one of the election's voters, that one has granted a lower term, and so has restarted since it asked. A vote names
  its candidate's boot, and no longer counts.
- Any other candidate is a replica that is leaving or joining. Besides X it needs another of those voters. An untrusted one does not vote, and a
  trusted one has pledged. A candidate whose log has reached the election's term asked after X's earlier boot had ended.

Giving up trust dated from before votes named a boot. The model has the new rule, and all its searches pass. A new one has three terms during
a removal, and passes in 18,126,846 states. Without the pledge it loses a commit, just as the third case says.

At first the pledge held until the voter's own log had reached that term. In seed 891 of the sweep of lasting faults on grown clusters, a voter was cut off
from the winner, missed a whole move, and then refused the newcomer for good. `a_voter_that_missed_the_winner_and_a_move_votes_for_the_newcomer` stages that.

The first fix only delayed the grant, by asking trusted voters last. That left the moment between their grants and their catching up, and the rule
has gone. What stays is that a trusted quorum with working links gets 64 election spans before a recovery election is called. They now count from
its last new term, since the two kinds of election would otherwise keep spoiling each other on slow disks.

## Test

In `crates/simulator/tests/scenarios/stalls.rs`: `two_replicas_that_never_restarted_do_without_a_third_that_died_as_they_voted_for_it`,
`…_that_came_and_went` and `two_slow_replicas_keep_their_votes_while_their_old_leader_comes_and_goes`. For the pledge,
`a_voter_that_has_granted_a_recovery_election_refuses_a_candidate_whom_that_election_left_out`, in `recovery_elections.rs`.
The sweep of lasting faults no longer excuses any lost vote.

## Cost

A trusted quorum that is connected and yet cannot begin a term waits 19 s for a recovery election, not 1.2 s. A report is one byte longer, and
the request for a grant one shorter, in wire version 20.
