# A stalled start took ten seconds to fail, and a short patience failed a healthy wait

**Mended.** Broken promise.

Found by an independent test of the ingress.

## How it showed

A start on a shard with no quorum got its 503 after 10 s. An `HttpClient` with a patience of 3 s gave `Unavailable` for a run of 7 s.

## Cause

After a timeout, the ingress waited a second time in full. The client counted the ingress's wait against its patience.

## Fix

The second wait is left out if the first was for acceptance, and otherwise lasts 2.5 s. The client adds the ingress's wait to its patience.

## Test

`tools/cases/run http/stalled-start-takes-ten-seconds`, `tools/cases/run http/short-patience-fails-a-wait`.

## Cost

A failover of over 5 s gives a 503 where the second wait could have outlasted it.
