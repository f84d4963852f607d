# A paused run's kill misreported a step whose shard had split

**Mended.** Wrong answer.

## How it showed

An independent test of workflows found it. A charge that "did not happen" was then made. And a payment with no answer was reported as declined.

## Cause

A paused run's recall has no key. It passed a split's freeze, and made a fence that did not move with the step. And the former owner's stale refusal outranked the owner's doubt.

## Fix

Such a recall waits while any slot is frozen. If one shard says that a step failed and another that it is in doubt, it is in doubt.

## Test

`tools/cases/run workflows/kill_misses_splitting_shard`, `tools/cases/run workflows/kill_believes_former_owner`.

## Cost

Such a kill may take one more resend.
