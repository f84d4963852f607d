# A run that gave turns in order failed at its limit of waits, if it often set many queued steps aside

**Mended.** Broken promise.

## How it showed

In the simulator, as a regression of [turns in order](undo-waits-behind-a-crowd.md). A run whose `compensate` had once met a queue went on to loop over a `FuturesUnordered` of 3,000 steps,
and awaited the time for each result. It failed with "a run may have 200000 waits and steps at most", having asked for under 10,000. Before that fix it succeeded.

## Cause

While the loop's body waits, nothing polls the queued steps. Each was offered its turn and passed over, one by one, and each offer counts as a wait. They all queued again when
the loop went on. So the count grew with the square of their number.

## Fix

When a chain has been passed over, the next offer wakes the whole line. Only the oldest may go, as before. The others that are polled take their old places again, and those that
are set aside are all out of the line at once. So the order is the same, and a pause costs two or three waits.

## Test

`a_run_that_gives_turns_in_order_can_often_set_its_queued_steps_aside`, in `features/undos.rs`.

## Cost

Each queued chain is polled once more after a chain has been passed over. No format changed.
