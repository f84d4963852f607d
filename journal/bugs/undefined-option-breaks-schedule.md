# An option that was `undefined` broke a schedule's request

**Mended.** Broken promise.

## How it showed

Found by an independent test of clients. `putSchedule` got 400 if its input also had 16 digits in a row.

## Cause

The writer for long integers wrote the word `undefined`.

## Fix

It leaves such a field out.

## Test

`tools/cases/run workers/undefined-option-breaks-schedule`.

## Cost

Nothing.
