# A client hung or gave up on a healthy cluster

**Mended.** Hang.

## How it showed

Found by an independent test of the Python SDK. 3,000 runs at once all raised `Unavailable`, as 2,000 did in TypeScript under TLS. A `Client` waited for ever after a fork. A short patience failed the wait for a long run, in TypeScript too.

## Cause

httpx scans its whole pool at each request, and Node parsed the authority for each connection. A forked child lacks the loop's thread. The patience counted the ingress's own long poll.

## Fix

Each open request has a pool of its own, Node's connections share one TLS context, and a burst begins 64 at a time. A child starts its own loop. The patience cuts no try of a wait short.

## Test

`tools/cases/run python/client_collapses_in_a_burst`, `tools/cases/run workers/tls-client-collapses`, `tools/cases/run workers/short-patience-fails-a-wait`, `tools/cases/run python/client_hangs_after_fork`, `tools/cases/run python/short_patience_fails_a_wait`.

## Cost

One client begins at most 640 slow requests a second.
