# Stopping every machine failed checkouts as `payment_unresolved`

**Mended.** Broken promise.

## How it showed

Three planned stops of all machines, at 1,000 checkouts a second, closed 18 calls.

## Cause

The nodes passed the lead among themselves until they stopped, each logging intents, and their testimony died with them. A one-host `up`
simply killed its nodes.

## Fix

Each leader [withdraws its calls](planned-stop-closes-calls.md), and flushes that to its own disk. The recovery election that follows takes the
longest log. No lead goes to a node that is stopping. If the machines stop in turn, the last one withdraws as its quorum goes, since
it would be deposed by the time that it was told. A one-host `up` now stops its nodes like any other.

## Test

`stopping_every_node_closes_no_call_whether_they_stop_together_or_in_turn`, in `scenarios/planned_restarts.rs`.

## Cost

A one-host cluster takes some tenths of a second to stop, and up to 4 s if clients are waiting.
