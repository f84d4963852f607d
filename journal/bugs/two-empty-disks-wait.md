# With two of its disks emptied at once, a shard waits for an operator

**Open.** Broken promise.

## How it showed

Two nodes of three were stopped, their `data` was emptied, and they were started again. Every shard halted and said why, though the third
disk was whole. Skylark's contract says that `data` may be emptied while a node is down, and that all has ended within 60 s of the last mend.

## Cause

The wait is what mended [a loss of confirmed work](two-bad-disks.md).

## Why no fix is possible

Let B lead, and A follow. In one run, B and C are emptied while A has everything. In another, B and C first confirm x, which has not yet
reached A. Afterwards the three have the same bytes in both runs, so they do the same. To serve in the first is to deny x in the second, and to
charge that checkout again. Only the operator can accept that. To confirm on all three would rule the second run out, but the contract also has requests end with one machine down.

## Fix

None.

## What is left

All of it. Empty one machine at a time, and wait until every shard is `caught_up` before the next. After two, run
`override --all --accept-data-loss`, which keeps all that the third holds.

## Test

`but_it_should_if_the_third_holds_everything`, in `scenarios/known_losses.rs`, is expected to fail. The test before it is the second run.

## Cost

None.
