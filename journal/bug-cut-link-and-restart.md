# One cut link and one restart stop a shard, with all three replicas up

**Open.** Hang.

## How it showed

It needs the link between a leader and one follower to be cut, which the cluster otherwise goes round, and the other follower to
restart. The shard then has no leader for as long as the link is cut. Nothing is lost.

## What to do about it

Mend the link. Restart no node while `status` shows a bad one.

## Cause

The restarted replica gets its vote back from an entry that the far follower must take, or from a recovery election, whose caller
must hear everyone. Among equal logs, the call falls to a replica at one end of the cut. Detours carry no messages between
replicas.

## Fix

There is none yet. A trial let any replica with an equal log stand after a while, and the test passed. That does not help if one
end of the cut has the better log. For that, detours must carry the recovery election.

## Test

`crates/simulator/tests/scenarios/stalls.rs`: `a_follower_restarts_while_the_link_between_the_other_two_is_cut`. Marked as
expected to fail.
