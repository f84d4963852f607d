# A successor's own defect paused it

**Mended.** Hang.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A run whose first call was refused after `continue_as` was paused, where any other run fails.

## Cause

[The node took any defect in a successor's first decision](successor-fails-on-other-build.md) for an input that could not be read.

## Fix

It does so only for the reasons that the SDKs give for that, which are the same in `6fd6bd7e`.

## Test

`tools/cases/run reports/successors_defect_pauses`, and `a_successor_waits_for_another_build_only_if_its_input_cannot_be_read`.

## Cost

Those words are now part of the protocol.
