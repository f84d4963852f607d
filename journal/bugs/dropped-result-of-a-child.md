# A parent waited up to 45 s for a child's result that its own home had dropped

**Partly mended.** Hang.

## How it showed

[In a check of the promises](../promise-check-2.md#why-nested-children-are-slow), jobs ended up to 46 s after their last child was due. So many timers had fired at once that the leader's queue was full.

## Cause

A full queue drops what comes, and relies on it being sent again. But a child tells of its end only once, and a parent asks one that has taken long only every 35 to 45 s.

## Fix

The home knows whose result it drops. It has that parent ask again within about two seconds, and the pauses double from there.

A result that is lost on its way causes no such delay (K96), since a child's home repeats its notification: `a_parent_soon_hears_of_a_result_that_was_lost_on_its_way` passes.

A child that had no room to start also waited for its parent's next question. Now its shard remembers the step, and notifies as many parents at each tick as there is room for, by tier and then in order of arrival (`waiting_children.rs`).
The message is the one that tells of a child's end, so the last release understands it. Like a subscriber, the step must depend on no unsaved work, or the answer that it is over could end a later step's subscription.

## What is left

The list is only a hint. A parent still waits for its own question if over 4,096 children wait at one shard, or if the notification is lost. [The documents](../../docs/coding/workflows.md#children) say so.

## Test

`a_parent_soon_asks_again_for_a_result_that_its_home_had_to_drop`, in `crates/simulator/tests/features/full_queues.rs`, and `a_child_that_had_no_room_starts_soon_after_there_is_some`, in `children.rs` beside it.

## Cost

One more message for each dropped result, and for each child that was put off. A full shard's leader keeps two ids for each of those, about 9 MB at most. Its waiting children now take new room at once, so a client's start finds none until they have had theirs.
