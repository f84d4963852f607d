# A parent waited up to 45 s for a child's result that its own home had dropped

**Partly mended.** Hang.

## How it showed

[In a check of the promises](../promise-check-2.md#why-nested-children-are-slow), jobs ended up to 46 s after their last child was due. So many timers had fired at once that the leader's queue was full.

## Cause

A full queue drops what comes, and relies on it being sent again. But a child tells of its end only once, and a parent asks one that has taken long only every 35 to 45 s.

## Fix

The home knows whose result it drops. It has that parent ask again within about two seconds, and the pauses double from there.

A result that is lost on its way causes no such delay (K96), since a child's home repeats its notification: `a_parent_soon_hears_of_a_result_that_was_lost_on_its_way` passes.

One like delay remains, and [the documents](../../docs/workflows.md#children) state it: a child that had no room to start waits for the parent's next question. `a_child_that_had_no_room_starts_soon_after_there_is_some` is expected to fail.
To tell each parent of new room, a full home would have to remember any number of them. No promise is broken by this. None gives a time for children, and a checkout has none.

## Test

`a_parent_soon_asks_again_for_a_result_that_its_home_had_to_drop`, in `crates/simulator/tests/features/full_queues.rs`.

## Cost

One more message for each dropped result.
