# A cold start is refused with room to spare, if the outside takes seconds to answer

**Mended.** Broken promise. Effects now report their slow calls, and those runs take no room: see [the gate](../gate.md). The rest of this page is from before that.

## How it showed

It needs thousands of workflows a second from the first moment, and an outside that takes over a second. At 9,000 a second and 1.5
s a call, 2,181 attempts were refused, although the cluster could serve them all.

## Cause

A run earns part of a place as it begins, by how long calls are then known to take. At a cold start that is nothing, and the first
answers are the quickest. So long after the outside had shown itself slow but alive, the bound was full of runs that had earned too little.

## Fix

When calls turn out longer than has lately been known, each run under way gets what it would have earned. That is under one place
a run in all, and only answers bring it, so a dead outside is trusted no more than before.

| from cold, in the simulator | refused before | now |
|---|--:|--:|
| 9,000 a second, calls of 1.5 s | 2,325 | 0 |
| 15,000 a second, 1.5 s | 71,444 | 18,072 |
| 9,000 a second, 3 s | 81,713 | 35,024 |

## Test

`a_cold_start_is_refused_nothing_though_the_outside_takes_seconds`, in `crates/simulator/tests/features/long_trips.rs`.

## Cost

When an outside turns slow, a home may have up to twice as many runs under way for a moment.

## What is left

It needs a home's bound to fill well before most of the first answers come: in the simulator, 5,000 a second for each home at
1.5 s a call, or 3,000 at 3 s. Until then a slow outside looks like a dead one, and [those must not fill a home](dead-outside-refuses-others.md).
The refusals can be retried, and end within ten seconds. Raise the load over a few seconds, or let clients retry.
On a small node far less is enough: see [an outside that turns slow](slow-outside-refused.md).

Two more remedies were tried, for one home and calls of 3 s, and neither was kept.

- **What a run has earned fades too fast,** over a usual trip's time, which a full bound does not learn anew. Raising that with the calls' time took the refusals
  from 28,424 to 6,920 at 3,000 a second, and from 3,034 to none at 2,500. But with other random draws the latter were 2,324, and with shorter calls it changed little.
- **More trust:** a run earned its part of a place against 125 or 60 ms, in place of 250. That gave about 28,500 and 19,500, and the second second was as before.

The test is `nor_is_it_if_the_bound_has_long_been_full_when_the_first_answers_come`, in the same file. Marked as expected to fail.
