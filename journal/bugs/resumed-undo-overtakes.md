# An undo overtook a queued step, if the code had set `compensate` aside for a while

**Mended.** Wrong answer.

## How it showed

Suspected from the source, and shown in the simulator. A workflow with over 128 steps began `compensate`, stopped polling it, and took it up again when a chain came back.
The undo went ahead of a step that had been waiting for its turn. That step stayed done, and `compensate` reported success.

## Cause

To [wait for queued chains](undo-overtakes-queued-step.md), `compensate` asks for the time, which comes in an action of its own. It took it that no chain had just been woken then.
But code that has set it aside polls it in some later action, and that may be the one that wakes the queue. The queue then looked empty.

## Fix

With [turns in order](undo-waits-behind-a-crowd.md), a chain that has been woken counts as waiting until the code has come to rest. A run that met its queue under an earlier build goes on as it began.

## Test

`a_wait_for_undos_that_is_set_aside_holds_up_no_step_and_overtakes_none_when_it_is_taken_up_again`, in `features/undos.rs`.

## Cost

None beyond that of turns in order.
