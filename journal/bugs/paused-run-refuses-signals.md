# A signal to a paused run is refused for good

**Open.** Broken promise.

Found by an independent test of the ingress, from the known issues.

## How it showed

It got 422 during a bad deploy. Its client did not repeat it, so the mended run waited for ever.

## Cause

A paused run has no execution, which is what knows whether its journal and its inbox have room.

## Fix

None yet. A 503 would have clients repeat it, but would call an outcome unknown that is known.

## Test

`tools/cases/run http/k123-signal-to-paused-run`.

## Cost

None.
