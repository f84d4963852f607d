# In an overload, an outage of the outside of about 3 s lets a flood in afterwards

**Open.** Broken promise.

## How it showed

In the simulator, twice as many clients came as the stock could serve, and the outside held every call for 3 s. For the next 3 s nearly nobody was
refused. From the fifth second to the eighth, a fifth to two thirds of the capacity was answered in time, and then all was well again.
Outages of 1, 2, 4, 5, 8 and 20 s cost a third of one second's answers at most. Nothing is lost, and refusals end with the overload.

## Cause

Probably the same as behind [a narrow outside](bug-narrow-outside.md): the late answers make calls look long, and a long call earns its run nearly a whole
place. That is not shown. Without [the credit for a cold start](bug-cold-start-refused.md) the dip is as deep, and a second shorter, so that is not the cause.

## What is left

All of it. It needs an overload, and an outage of about that length within it. Keep trying as `Retry-After` says: it passes by itself in under ten
seconds. A fix must tell an outage from an outside that has turned slow for good, which must get its places at once.

## Test

`features/overload.rs`: `such_an_outage_lets_no_flood_in_afterwards`. Marked as expected to fail.
