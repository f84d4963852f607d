# A node that is told to stop can take longer than 4 s

**Open.** Broken promise.

## How it showed

A stop took 8 s while the gateway was away, and 13 s at a flush of a second. The guide once promised that a node finishes its calls,
and that it stops within 4 s.

## Cause

It used to keep the second half, and so [failed checkouts](planned-stop-closes-calls.md). Now it keeps the first.

## Why no whole fix is possible

A call that the outside answers after 6 s cannot be finished within 4. To leave it is to leave it in doubt, and Skylark's contract
allows a planned restart no `payment_unresolved`.

That argument covers a call that has left. The test's has not: its gateway refuses connections for 6 s. But the runtime cannot see into a call, so it must wait for both alike. To give up
such a call in time, an outside would need a way to be told of the stop, and to answer that it has sent nothing. That was not built. Nor was it tried whether a stop on a slow disk could do with fewer flushes.

## Fix

None. [The guide](../../docs/operating/growing.md#draining-and-restarting) gives the limits as they are.

## What is left

It needs a call under way to a slow or absent outside, or flushes of some hundreds of milliseconds. Give a stop 150 s, as `up` does.
A node that is killed sooner loses nothing, but its calls are then in doubt.

## Test

`and_still_ends_within_four_seconds`, in Skylark's `contract/flaky_gateway.rs`, is expected to fail.

## Cost

None.
