# Commands hung on a frozen node, and believed one that was cut off

**Mended.** Hang.

## How it showed

An independent test of the commands found it. `backup` never ended, and `drain` and `status` blamed the healthy nodes.

## Cause

Every request began at the first ingress, whose answer was taken for the cluster's.

## Fix

A request begins at the ingress that last answered. If that sees no coordinator, the one that sees most leaders takes its place.

## Test

`tools/cases/run operator/backup_hangs_on_frozen_node`, `tools/cases/run operator/commands_believe_cut_off_node`.

## Cost

Up to three more requests while the coordinator has no leader.
