# A node that could start no workflow said that it was ready

**Mended.** Broken promise.

Found by an independent test of the ingress.

## How it showed

The only shard that ran workflows had no quorum, and `/readyz` gave 200.

## Cause

Any shard on a node with an ingress counted, the coordinator's too.

## Fix

The catalog says which services run workflows.

## Test

`tools/cases/run http/ready-without-a-home`.

## Cost

None.
