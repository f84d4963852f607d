# A successor that waited for its workflow's permit could not be cancelled

**Mended.** Hang.

Found by an independent test of undos and limits.

## How it showed

A limited workflow continued, queued behind a long run, and was cancelled. It showed `cancelling` until that run ended.

## Cause

A successor's wait is shielded, since its code has work in hand and must hear of the cancellation.

## Fix

A cancellation ends the wait, and the code begins with no permit. A successor that was cancelled before it started still waits, or shielded code could continue past the limit for ever.

## Test

`tools/cases/run workflows/successor_not_cancelled`.

## Cost

That code's shielded steps run beyond the workflow's limit. A run that meets this gets the runtime's patch, which is one line in its journal.
