# `compensate` did not return while over 128 other branches sent steps without a pause

**Mended.** Hang.

## How it showed

In the simulator, 200 branches each sent one step after another, until a `compensate` beside them should return. It did not, and the run failed at its limit of 10,000 chains.
Its undos then ran, so nothing was left standing.

## Cause

An undo [waits for the steps that are waiting for their turn](undo-overtakes-queued-step.md). Turns were not fair: a branch whose step is back sends its next at once, and those
that wait are woken only when half the places are free. So the queue never emptied.

## Fix

Once `compensate` finds chains queued, the run gives its turns in the order of asking, and `compensate` waits only for those that asked before it. The rules are in `application/turns.rs`.

Each time that the code comes to rest with a place free, the oldest chain is woken, and no other may take that place. If the code comes to rest again without having polled it, it
has been set aside, and the next is woken. So no place stays empty, whether the code sets aside a step or `compensate` itself, and the bound of 128 holds. All of that follows from the journal.

It changes the order of a run's steps, which a replay must keep. So it is a patch of the runtime's own, `tidewater: turns in order`. A run that met such a queue under an earlier build keeps its old
order to its end. Runs that never meet one do not change at all.

Sending the queued steps at once would have broken the bound on a run's memory. Holding new steps back while `compensate` waits would have stopped the run for good, if the code had set that future aside.

## Test

`nor_for_ever_behind_a_crowd_that_never_rests` and the four after it, in `features/undos.rs`.

## Cost

Such a run has the patch in its journal, so an earlier build that inherits it pauses it, as with any patch. From then on, each of its chains that has to queue counts once more among its 200,000 waits. No format changed.
