# A node that knew of no service made an empty backup

**Mended.** Lost data.

## How it showed

An independent test of backups found it. All services were in workers, and the node was cut off since before they came, or had started without its volume. `backup` saved no shard, and exited with 0.

## Cause

Only the captures showed whether the node's layout was current, and there were none.

## Fix

A node with no shard to capture first has the coordinator confirm its layout.

## Test

`tools/cases/run operator/empty_backup_of_stale_node`, `tools/cases/run operator/empty_backup_without_volumes`.

## Cost

The backup of a cluster with no service needs the coordinator.
