# One blocking call in an `Outside` stopped every effect of its node, while `status` said that all was well

**Mended.** Hang.

## How it showed

With the thread that makes outside calls stopped, none of 20 checkouts ended in 77 s, and no leader moved.

## Cause

All calls shared one thread, and so did their time limits. Nothing watched it. On a small machine it served HTTP too.

## Fix

Calls always have a thread of their own. If it shows no sign of life for two seconds while calls are open, the [watchdog](slow-step.md) moves them to
another. Those that had not begun are made there. The blocking one, and any that wait for a socket of the old thread, are given up at their
time limits, and are then unclear like any other. Connections that an outside shares may have stayed behind, so the node also reports the ailment `blocked_call`, and hands its shards
over if a peer is well. With 64 threads blocked, it restarts.

Only withholding its answers to pings would have passed the test. But an idempotent call that blocks would then take every node down in turn.

A route that blocks still stops the ingress that it runs on. It no longer stops any effect.

## Test

`a_call_that_blocks_its_thread_holds_up_no_other_effect_and_is_given_up`, in `blocked_threads.rs`.

## Cost

One more thread on a node with fewer than five cores, and a few allocations and locks for each call. A field in the answer to a ping.
