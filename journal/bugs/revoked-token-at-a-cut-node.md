# A node that was cut off took requests with a revoked token, and they acted when the cut healed

**Mended.** Security.

Found by an independent test of the ingress, from the known issues.

## How it showed

Requests were sent there after `tokens revoke` had returned. When the cut healed, about twenty of them started runs.

## Cause

The ingress checked a token once, by its own layout, and the request was then already in its link's buffer.

## Fix

A request names its token's id, and the leader refuses one that its own layout has revoked. The id is task-local, so an application's routes pass it on unchanged.

Naming the layout that admitted the request would have had every other client's waits refused at each revocation. A lease from the coordinator would stop all clients whenever that is away.

## Test

`tools/cases/run http/k39-revoked-token-is-served`, and `features/revoked_tokens.rs` in the simulator.

## Cost

A byte or two in each request, a second check of its token, and a new message and reason from runtime version 23. A wait that began before the revocation may end with a 503.

## What is left

A leader that has missed the revocation too cannot refuse. That takes most of its shard's replicas among the nodes that `tokens revoke` names. A task that a route has spawned has no token.
