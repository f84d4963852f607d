# A late report could cost a sound replica its vote, and stop its shard

**Partly mended.** Hang.

## How it showed

In seed 474 of the sweep of lasting faults, a leader restarted and then died for good. The other two had votes, and never elected a leader.

## Cause

A report from before one of them had earned its vote arrived two seconds late. The other took it that no trusted quorum was left, and called a
recovery election. Granting one gives up the vote, and without the third it could not end.

## Fix

The request says whether its caller took the voter to be trusted. A trusted voter ignores one that did not. To the caller that is a lost message,
which the model allows anywhere, and its next try goes by a fresh report.

## What is left

Found by reading, and with no test yet. A restarted caller that has a late report from one trusted voter, and a fresh one from the other, counts
no trusted quorum and asks the second at once. That one gives up its vote. If the caller then dies, the shard waits for it. Asking trusted voters
last in every case may mend that.

## Test

`a_late_report_costs_no_replica_its_vote`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

One byte in that request.
