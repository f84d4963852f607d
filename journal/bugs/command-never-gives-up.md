# Beside a slow machine, `grow`, `rebalance` and `restart` neither ended nor gave up

**Mended.** Hang.

## How it showed

In [the third check of the promises](../promise-check-3.md). One node's syncs took 500 ms, at 200 checkouts a second. `rebalance --patience-s 20` printed 271 lines in 100 s, and went on.
With syncs of 100 ms it did exit with 3, but said only that shards were "handing over" to that node.

## Cause

Any change from one look to the next counted as progress. An unwell node is given no lead, and its shards went to and fro between catching up and waiting to hand over.

## Fix

Only something new counts: more shards done than ever before, or an obstacle that a shard has not had in this stage. A command that gives up names the nodes that are unwell.

## Test

`operator/reshape/progress.rs`: `shards_that_go_to_and_fro_make_no_progress`.

## Cost

None. The cluster goes on with a change whether or not its command waits.
