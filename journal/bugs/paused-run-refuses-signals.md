# A signal to a paused run was refused for good

**Mended.** Broken promise.

Found by an independent test of the ingress, from the known issues.

## How it showed

It got 422 during a bad deploy. Its client did not repeat it, so the mended run waited for ever.

## Cause

A paused run has no execution, which is what knows whether its journal and its inbox have room.

## Fix

It gets a 503 that says that the run is paused, as a signal does whose inbox is full. Clients repeat that. To journal it unchecked could fill the journal of the mended run.

## Test

`tools/cases/run http/k123-signal-to-paused-run`.

## Cost

A client goes on trying for as long as its patience lasts. The reason is new in runtime version 23, and until then is given as a timeout.
