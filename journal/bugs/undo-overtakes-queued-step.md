# An undo overtook a step that was waiting for its turn, and the step stayed done

**Mended.** Wrong answer.

## How it showed

In about one in 300 seeds of workflows that were nested at random, with no fault needed. One branch of a wide fan-out
called `compensate` while others had named their undos and asked for their steps. Some undos found nothing to undo, their steps ran
afterwards, and the run failed as a clean refusal with those steps standing.

## Cause

A run may have 128 steps under way, and further chains wait in its code. An undo that is named apart
[waits for the chains that are under way](undo-overtakes-step.md), and those were known by their positions. A chain that waits for its turn has none.

## Fix

A run counts its queued chains. If there are any, `compensate` first waits until they have left and come back.

It cannot wait for the count to reach zero: the code may have set a future aside, and would then wait for ever. Nor can it look only at
those who have yet to be woken: one may have been woken and not polled. So it asks for the time, which comes in an action of its own.
By then each chain that was woken has left, or is waiting again, or has been set aside.

## Test

`nor_a_step_that_waits_for_its_turn` and the two after it in `features/undos.rs`, and the seeds of `features/notary`.

## Cost

Such a `compensate` adds a line to the journal for each 64 steps or so that were queued. No other run changes, but one whose queue [never empties](undo-waits-behind-a-crowd.md).
