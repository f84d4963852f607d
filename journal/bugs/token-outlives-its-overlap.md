# A token outlived its overlap by as much as one node's clock was ahead

**Mended.** Security.

Found by an independent test of the ingress.

## How it showed

`tokens revoke --after-s 2` went through a node whose clock was a day ahead. The other nodes went on taking the token.

## Cause

The expiry was a wall time, by that node's clock.

## Fix

That node also counts the overlap, and then revokes the token at once. That left only the wall time if it restarted first. So the expiry now goes by the median of the machines' clocks, and once that has passed it, any ingress revokes the token for all clocks. No token is forgotten by one node's clock.

## Test

`tools/cases/run http/token-outlives-its-overlap http/token-outlives-its-revoker`.

## Cost

One more version of the layout for each such revocation. From runtime version 23, a node sends its wall time with its counters.
