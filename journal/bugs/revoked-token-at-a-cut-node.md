# A node that is cut off takes requests with a revoked token

**Open.** Security.

Found by an independent test of the ingress, from the known issues.

## How it showed

Requests were sent there after `tokens revoke` had returned. When the cut healed, about twenty of them started runs.

## Cause

The ingress checks a token once, by its own layout, and the request is then already in its link's buffer.

## Fix

None yet. Each request could name the layout that admitted it, and a leader refuse those from before a revocation. That changes the busiest message. A lease from the coordinator would stop all clients whenever that is away.

## Test

`tools/cases/run http/k39-revoked-token-is-served`.

## Cost

None.
