# Cancelling a family that had filled its shard could take a quarter of an hour

**Mended.** Hang.

## How it showed

`a_family_that_multiplies_without_end_…` failed after a change that only moved its timing. Begun at 24 different moments, its cancellation took from 140 to 1,060 s, and the test allows 600.

## Cause

A cancellation starts its child if that has not begun, so on a full shard it is put off, and relies on being sent again. It was sent again as rarely as
a wait for a child that may take days: every 40 s or so, with room for only a few each time.

## Fix

A cancellation is answered as soon as it gets in, so it is repeated like any other step, every 2 to 3 s. All 24 then took under 80 s.

## Test

`and_its_cancellations_do_not_wait_as_long_for_another_try_as_a_slow_child_does`, in the simulator's `features/children.rs`.

## Cost

More copies of a cancellation while its child's shard is full or stopped.
