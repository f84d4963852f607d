# A step that had to wait again was sent after its undo

**Mended.** Wrong answer.

Found by an independent test of undos and limits.

## How it showed

A charge followed its refund, after a wait for a turn and then for a permit, or as a queued chain's second try. A retry charged after `compensate` had released its room. A second try overtook a loser's undo.

## Cause

Each wait had its own check, against the round in which that wait began, and some had none. Only a compensation with named undos stopped anything.

## Fix

Every try and every child goes through `gate.rs`. It checks the losers' undos, the cancellation and the round in which the work was built, in the poll that sends it. If it must wait again, it gives its permits back. A compensation with any undo stops what was built before it. It spares the first steps of a chain whose later try is under way, as it spares any chain under way.

## Test

`tools/cases/run workflows/queued_step_after_undo`, `tools/cases/run workflows/queued_retry_after_undo`, `tools/cases/run workflows/retry_goes_on_after_undo`, `tools/cases/run workflows/retry_overtakes_losers_undo`, `tools/cases/run workflows/retry_ignores_compensate`, `features/twins.rs` and the generator.

## Cost

More work fails with `not sent`, as the guide said that it would. A run that meets this gets the runtime's patch, which is one line in its journal.
