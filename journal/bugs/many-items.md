# One step with very many items of a pool stalled every service

**Mended.** Hang.

## How it showed

`take_these` with 300,000 items stopped its node for 7 s, and `take_any` of 200 million for 26 s. A client may choose either number.
With that mended, twenty steps that took a million items lying apart still deposed every leader of their node, in 5 runs of 5 with three nodes on one core.

## Cause

Repeats, and the step's own earlier marks, were sought in lists, once for each item. `take_any` gathered all its items before the
limit on what a step writes was looked at.

The million was traced with `perf`. Three fifths of the shard threads' time went on trees of ranges, and a quarter on the leader's index of undecided
items: over a microsecond an item in all. None of it is a handler's, so it is not excused, and a sweep could settle all twenty steps in one turn, with no ping answered.

## Fix

They are sought in sorted collections. `take_any` refuses at once a count above the capacity, and otherwise stops at one item more
than a step may write, so the step fails as over its limit.

Ranges now lie side by side in short sorted leaves, and are saved as before. An action with more than 1,024 items is not indexed item by item, but kept as two
sets, which go in one piece. A sweep ends after 256 KiB of actions, unless it must do more to keep up. Excusing that work was the other option, but would have spared only the pool's own shard.

A pool is still one row, which each checkpoint writes whole. Tens of millions of items that lie apart belong under several keys.

## Test

`a_step_with_very_many_items_ends_at_once`, in `features/large_state.rs`, and the story `scattered_items`, which then passed 20 times of 20. `taken.rs` and
`touched.rs` are each compared with the plain way.

## Cost

None.
