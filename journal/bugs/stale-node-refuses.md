# A node that was cut off during a deploy refused requests that others had carried out

**Mended.** Wrong answer.

Found by an independent test of the ingress.

## How it showed

It answered 404 for a schedule and a run that existed, 400 for a durable signal with a start, and 422 for an operator's signal. A wrong token with a high number got 503 for ever.

## Cause

It judged by its own manifests. It took a token that it had not heard of for none, and never asked about one.

## Fix

A refusal that rests on a manifest stands only once the coordinator has confirmed the layout. For an unknown name, the token's own problem comes first. For a token that is ahead of the layout, the node asks the coordinator.

## Test

`tools/cases/run http/stale-node-denies-schedule`, `tools/cases/run http/stale-node-refuses-durable-signal`, `tools/cases/run http/wrong-404-for-new-token`, `tools/cases/run http/k124-wrong-token-gets-503`.

## Cost

Such a refusal takes a flush of the coordinator, and is a 503 while that is away.
