# A planned stop failed checkouts as `payment_unresolved`

**Mended.** Broken promise.

## How it showed

One SIGTERM closed calls that had never left: 40 of 40 when the gateway was away for 8 s, 110 of 400 at a flush of a second, 20 of 20
when the lead moved twice before the steps came again, and any whose step was held up for over a minute.

## Cause

A leader's word that it never called lived in memory: its own for a minute, and its successor's until that one handed over. And a node
gave up on its stop after a fixed 4 s, with calls still queued in it.

## Fix

A leader **withdraws** its calls when it hands over, when its node is told to stop, and when all its followers are stopping or gone.
It drops those that it has not made, logs `NeverCalled` with their intents, and logs no new intent.
A leader that is given such word by a message logs it too. It stays in the head until the run is over, and moves with a split.

A node that stops waits for the first answer to each call under way, and for that entry to be flushed or committed. Its own time limit
counts from the end of the last call, and allows for twelve flushes. `up` and the systemd unit wait for as long. So that they need not
wait for a node whose main thread is stuck, that one ends itself.

**Why no call is made twice.**

1. The word is true when it is logged and stays so. Only the incarnation that logged an intent may call, from its barrier, and a
   barrier that opens finds the call gone. So it does not matter whether the entry commits, or who reads it, or when.
2. It names one intent, by its step and point. Whoever acts on it logs a new intent, and calls once that has settled in the old one's place.
3. An incarnation logs no second intent for a step. If a follower returns, a leader that has given up any intent hands over.
4. A restore forgets the word, since the cluster may have called after the backup. Its runs are in doubt, and only resolve.

In [the model](../model-checks.md#calls) every message is kept for ever, which covers word that is logged. It now lets a leader speak while it
still leads, if it withdraws, and makes a second call if it does not.

A gateway that stays away for over 20 s closes calls with or without a stop.

## Test

`scenarios/planned_restarts.rs`, the last four in `scenarios/late_calls.rs`, and in Skylark's `contract/flaky_gateway.rs`,
`a_stop_waits_for_a_charge_that_is_under_way`. On real processes, `checks/stories/stories/restarts.py`.
`scenarios/stormy_stops.rs` mixes stops with crashes and splits, and `processes/lifecycle.rs` holds a stop to its time limit.

## Cost

A stop lasts as long as its slowest call. A leader on a stopping node that has nobody to hand over to makes no more calls. A new item
in the log, a new field in the head, and a new piece in a split.
