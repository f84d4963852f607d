# An operator could not send a declared signal to a worker's run that waited for another

**Mended.** Broken promise.

Found by an independent test of the ingress.

## How it showed

The answer was 422.

## Cause

The route asked every run whether it could read the signal, which only a linked run needs.

## Fix

A worker's signal is checked by its schema alone.

## Test

`tools/cases/run http/operators-signal-needs-a-wait`.

## Cost

None. It saves a flush.
