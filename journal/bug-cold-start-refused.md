# A cold start is refused with room to spare, if the outside takes seconds to answer

**Open.** Broken promise.

## How it showed

It needs thousands of workflows a second from the first moment, and an outside that takes over a second. At 9,000 a second and 1.5
s a call, 2,181 attempts were refused, although the cluster could serve them all. The refusals can be retried, and end once the
outside has answered.

## What to do about it

Raise the load over a few seconds, or let clients retry.

## Cause

Until an outside has answered once, a slow one looks like a dead one, and a home limits what it lets wait for a dead one
([admission.md](admission.md)).

## Fix

There is none yet. A home would have to trust an outside that has never answered, and so let more runs pile up behind one that is
dead.

## Test

`crates/simulator/tests/features/long_trips.rs`: `a_cold_start_is_refused_nothing_though_the_outside_takes_seconds`. Marked as
expected to fail.
