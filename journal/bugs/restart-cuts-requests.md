# A rolling restart closed connections that had a request open or on its way

**Partly mended.** Broken promise.

Found by an independent test of the ingress.

## How it showed

One wait in twenty got no answer, and so did a few requests on kept-alive connections.

## Cause

A wait lasts 5 s, and the node left after 4 s. An idle connection was closed at once.

## Fix

The waits that are open 2.5 s after the ingress has closed time out, and so get their 202. Waiting for them was tried first, and broke the bound on a stop. From the start of its leaving, its answers in HTTP/1 say `Connection: close`, and it closes idle connections 250 ms after its ingress.

## Test

`tools/cases/run http/restart-cuts-waiting-requests`, `tools/cases/run http/restart-fails-kept-alive-requests`.

## Cost

A node with idle connections takes 250 ms longer to stop.

## What is left

No connection is cut. But on a host with a load average of 600, one wait of 336 got 503 and not 202, in one run of three. The cause is not known, so the first case stays open, as one that shows by chance.
