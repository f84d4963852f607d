# Runs that wait for one another's permits are not shown as deadlocked

**Partly mended.** Hang.

## How it showed

It was suspected from the guide to limits (K85), and the simulator shows it. A run holds its workflow's only permit, and awaits a child of the same workflow. Both wait until someone cancels them, and the parent does not show as paused.

## Cause

The search for cycles follows only children. A queue does not know which runs wait for those in it.

## Fix

Lending the parent's permit to the child would pass the limit, which is a wrong answer. So the cycle is only reported (`limits/queue/deadlock.rs`).

A request for a workflow's permit carries the runs that wait for its sender, and the queue marks those that are holders. If the limit is full and every holder is marked by a request that still waits, the last requester sends one more step.
The queue refuses that step for as long as the deadlock lasts, which shows the run as paused. Its parent shows so too, unless that has left memory already.

Refusing the request itself would have been less code. But it would cost the run its place in the queue, and keep all of its siblings in memory.

## What is left

A limiter's deadlock is not shown. Its holder may await a child in one branch and give the permit back in another, so the same test would pause sound runs. Two keys that are taken in opposite orders need a search across queues.

Nor is a deadlock shown if it has over 200 holders, if a later join or a lowered limit closes it, or before `finish-upgrade`.

## Test

`features/permit_deadlocks.rs`, and `features/permit_cycles.rs`, where `two_runs_that_take_a_limiters_keys_in_opposite_orders…` is expected to fail.

## Cost

A child that must wait for its workflow's permit reads a row for each run that waits for it. One run of each deadlock stays in memory, with those that await it. Tickets and answers have a new field from runtime version 23.
