# One step with very many items of a pool stalled every service

**Partly mended.** Hang.

## How it showed

`take_these` with 300,000 items stopped its node for 7 s, and `take_any` of 200 million for 26 s. A client may choose either number.

## Cause

Repeats, and the step's own earlier marks, were sought in lists, once for each item. `take_any` gathered all its items before the
limit on what a step writes was looked at.

## Fix

They are sought in sorted collections. `take_any` refuses at once a count above the capacity, and otherwise stops at one item more
than a step may write, so the step fails as over its limit.

## What is left

A pool is one row. With a million items taken that lie apart, and too few cores, its shard's leaders are deposed one after another: in 2 runs
of 29, other workflows waited 16 s and over 30 s. The runtime's own work on that row is the suspect, since it is not excused as a handler's is.
It has not been traced. With all three nodes on one core, the story below deposed leaders in each of its first two runs. Spread so many items over several keys. `checks/stories/run scattered_items` is expected to fail, by chance.

## Test

`a_step_with_very_many_items_ends_at_once`, in `features/large_state.rs`.

## Cost

None.
