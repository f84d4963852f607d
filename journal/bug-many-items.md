# One step with very many items of a pool stalled every service

**Mended.** Hang.

## How it showed

`take_these` with 300,000 items stopped its node for 7 s, and `take_any` of 200 million for 26 s. A client may choose either number.

## Cause

Repeats, and the step's own earlier marks, were sought in lists, once for each item. `take_any` gathered all its items before the
limit on what a step writes was looked at.

## Fix

They are sought in sorted collections. `take_any` refuses at once a count above the capacity, and otherwise stops at one item more
than a step may write, so the step fails as over its limit.

## Test

`a_step_with_very_many_items_ends_at_once`, in `features/large_state.rs`.

## Cost

None.
