# A late report could cost a sound replica its vote, and stop its shard

**Mended.** Hang.

## How it showed

In seed 474 of the sweep of lasting faults, a leader restarted and then died for good. The other two had votes, and never elected a leader.

## Cause

A report from before one of them had earned its vote arrived two seconds late. The other took it that no trusted quorum was left, and called a
recovery election. Granting one gave up the vote, and without the third it could not end.

## Fix

[A grant no longer costs a vote](trust-given-up.md), so a needless recovery election costs only a term.

At first a trusted voter ignored a request that took it for untrusted. That left a case: a restarted caller with a late report from one trusted voter
asked the other, which gave up its vote. That rule has gone.

## Test

`a_late_report_costs_no_replica_its_vote` and `a_late_report_of_one_replica_costs_the_other_no_vote`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

None.
