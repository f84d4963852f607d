# A refund overtook its charge, and the customer stayed charged

**Mended.** Wrong answer.

## How it showed

With no fault at all. A workflow named a refund with `flow.undo_with`, and put a `timeout` round the charge. After the
timeout or a cancellation the refund went out at once, found nothing, and the charge landed after it.

## Cause

Compensation waited only for abandoned chains that had undos of their own. It did not wait for other chains, for children,
or for what another branch of a join still awaited. The random workloads had no undo that was named ahead of its step.

## Fix

An undo that is named apart from a chain does not say which step it is for. So it waits for every chain and child that is
under way when compensation begins, and one that is named meanwhile is left for the next time. The exception is a child that
began before the undo was named and is still awaited, such as a watchdog: waiting for that would never end.

A chain's own undos wait for nothing new, so a dead outside holds up no more of them than before.

## Test

`careless/undos.rs` (`an_undo_does_not_overtake_…`), the first three stories of `features/undos.rs`, and the errand
`HoldInHaste`, which the seeds now run through every fault.

## Cost

Behind a dead outside, such undos wait until its step gives up. A kill lists them. A run in flight that has sent one early
pauses when it is replayed.
