# A listed run could not retry for ever

**Mended.** Broken promise.

## How it showed

An independent test of backups found it. Its endless retry of a handler filled its journal.

## Cause

Any line turned tries in place off for all of the run's steps.

## Fix

They are off only for a chain with an effect that is in doubt, or has a line outstanding.

## Test

`tools/cases/run operator/listed_run_cannot_retry_forever`.

## Cost

None.
