# A rolling restart closed connections that had a request open or on its way

**Mended.** Broken promise.

Found by an independent test of the ingress.

## How it showed

One wait in twenty got no answer, and so did a few requests on kept-alive connections.

## Cause

A wait lasts 5 s, and the node left after 4 s. An idle connection was closed at once.

## Fix

The waits that are open 2.5 s after the ingress has closed time out, and so get their 202. Waiting for them was tried first, and broke the bound on a stop. From the start of its leaving, its answers in HTTP/1 say `Connection: close`, and it closes idle connections 250 ms after its ingress.

One wait in a few hundred then got a 503 on a busy host. A wait that times out is followed by a question whether its run exists, and one that was open at that moment was ended too. Only requests that are over a second old are ended now.

## Test

`tools/cases/run http/restart-cuts-waiting-requests`, `tools/cases/run http/restart-fails-kept-alive-requests`, and `http/restart-fails-a-timed-out-wait`, whose slow flushes widen that moment.

## Cost

A node with idle connections takes 250 ms longer to stop.
