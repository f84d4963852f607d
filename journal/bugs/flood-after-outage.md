# In an overload, an outage of the outside of about 3 s let a flood in afterwards

**Mended.** Broken promise. A report of slow calls now also shows that the shards before them answer: see [the gate](../gate.md). The rest of this page is from before that.

## How it showed

In the simulator, twice as many clients came as the stock could serve, and the outside held every call for 3 s. For the next 3 s nearly nobody was
refused. From the fifth second to the eighth, a fifth to two thirds of the capacity was answered in time. With three homes, nobody
was from the sixth second to the fourteenth, when the run ended. Nothing was lost.

## Cause

The home had a window of 41 runs. In the outage all its runs were stranded and left the window, so after 2 s it went as unused.
The late answers then made calls look long, a long call earns its run nearly a whole place, and 4,700 were let in within a second.

## Fix

Stranded runs count as using the home's window. So it is still there when the outside returns. If the outside has turned slow for good, the
window gets too little done, and goes as any wrong one does.

## Test

`such_an_outage_lets_no_flood_in_afterwards`, in `features/overload.rs`. Outages of nine lengths from 1 to 8 s now cost an eighth of one second's answers at most.

## Cost

While many runs are stranded, a window that nobody needs goes when it gets too little done, or after its 20 s, and not after 2.

## What is left

It needs an overload, an outage within it, and homes that may strand several seconds of the bottleneck's work between them. Three homes strand
4,600 runs here. No flood follows, but their chains were sent again meanwhile, and the simulator charges each copy a whole step. So few are answered in time for
8 s. Keep trying as `Retry-After` says. A smaller bound on stranded runs would shorten that, and get [more refused behind a slow outside](slow-outside-refused.md).

The test is `nor_does_it_leave_three_homes_a_backlog`, in the same file. Marked as expected to fail.
