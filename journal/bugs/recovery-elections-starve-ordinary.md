# Recovery elections that could not end kept two sound replicas from electing a leader

**Mended.** Hang.

## How it showed

In seed 358 of the sweep of lasting faults, a replica restarted on a disk that hung, while the link between the other two was cut. The link was mended, and the shard never served.

## Cause

It came with [the back-off of elections](slow-syncs-no-leader.md). Each recovery election waited in vain for the hung disk. Each also began a term, which
restarted its caller's election timer and doubled it, until the next recovery election always came first.

## Fix

A recovery election begins a new series, so an ordinary election follows within the usual timeout. Only timers change.

Staging it showed more. A hung disk still grants pre-votes, so behind a cut link the back-off grew to 256 times, and the shard waited for minutes
after the link was mended. It now stops at 32 times, about ten seconds, and ticks are put off by lot and not in step.

## Test

`recovery_elections_that_wait_for_a_hung_disk_put_off_no_ordinary_one`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

None.
