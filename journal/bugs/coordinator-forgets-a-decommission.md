# A coordinator that began again gave replicas to a decommissioned node

**Mended.** Hang.

## How it showed

In an [independent test of decommissioning](../finds/fence-fixes.md), six shards waited for ever for a node that ignored its invitations.

## Cause

The coordinator's list went with its three disks. The node had saved its own.

## Fix

Every node saves that list. The coordinator's leader strikes off again whatever its own node has and its log lacks. Before `finish-upgrade` the list does not spread, so nodes do not save it until then.

## Test

`replication/coordinator-forgets-a-decommission`.

## Cost

None.
