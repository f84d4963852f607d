# `cluster.json` kept a dead pid after a restart on a full disk

**Mended.** Broken promise.

## How it showed

[An independent test of the core under strain](../finds/strain.md) killed a node while its disk was full. `up` restarted it, and the file still had the old pid once there was room.

## Cause

`up` did not try a failed write again.

## Fix

It tries every 500 ms, and warns once.

## Test

`tools/cases/run dead_pid_after_full_disk`.

## Cost

None.
