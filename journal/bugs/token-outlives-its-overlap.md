# A token outlived its overlap by as much as one node's clock was ahead

**Partly mended.** Security.

Found by an independent test of the ingress.

## How it showed

`tokens revoke --after-s 2` went through a node whose clock was a day ahead. The other nodes went on taking the token.

## Cause

The expiry is a wall time, by that node's clock.

## Fix

That node also counts the overlap, and then revokes the token at once. If it restarts first, only the wall time is left.

## Test

`tools/cases/run http/token-outlives-its-overlap`.

## Cost

One more version of the layout for each such revocation.
