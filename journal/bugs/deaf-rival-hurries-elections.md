# A replica that was heard and could not hear kept two slow ones from electing a leader

**Mended.** Hang.

## How it showed

In seed 1522 of the sweep of lasting faults on a [moving shard](../simulation.md#a-shard-on-the-move). Nothing reached one replica, though its
own messages arrived. Another had syncs of 400 ms. The two that heard each other began three terms a second, and elected nobody, for good.

## Cause

A replica with no leader stands at once if a rival with a worse log asks for its vote, since that rival cannot win. That went round the
[back-off](slow-syncs-no-leader.md). The rival heard of no new term, so it never backed off, and asked every 300 to 450 ms. Each time,
the replica that had just voted stood itself, which voided the vote that was still on its way to the disk.

## Fix

A replica that is backing off is not hurried by a rival. Only a timeout changes, and the models let one fire at any moment.

## Test

`a_replica_that_is_heard_and_cannot_hear_does_not_hurry_the_elections_of_two_slow_ones`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

After two terms in a row that commit nothing, the replica with the best log waits for its own timeout.
