# An undo overtook a queued step that the code had set aside for a while, and the step stayed done

**Mended.** Wrong answer.

## How it showed

In the simulator, with no fault. One branch looped over a `FuturesUnordered` of 400 steps, and made a call or slept for each result. Another called `compensate`, which reported success.
The last of those steps ran after its undo, and stayed done. It did so with and without [turns in order](undo-waits-behind-a-crowd.md).

## Cause

A chain that [waits for its turn](undo-overtakes-queued-step.md) leaves only when the code polls it. `compensate` does not wait for one that is not polled, since that might be for ever.
But the code may take it up again, and it was then sent as if nothing had happened.

## Fix

Once `compensate` has stopped waiting for the chains that asked before it, those of them that are still queued are never sent. Each fails with `not sent` if it is polled again. So the step
did nothing, its undo finds nothing to undo, and the code is told. Chains that are asked for later go as usual. It follows from the journal, and holds only for a run that gives turns in order:
one that met its queue under an earlier build goes on as it began.

Waiting for such a chain would hang code that has set it aside for good. Sending it unpolled would do work that the code has given up, as after a `select` against a timer.

## Test

`an_undo_does_not_overtake_a_queued_step_that_is_set_aside_for_a_while` and the one after it, in `features/undos.rs`.

## Cost

Such a step fails even if none of the undos was meant for it, since one that is named apart may be for any. It needs such an undo, over 128 steps at once, and code that takes up
steps again which it had stopped polling while `compensate` ran. No format changed.
