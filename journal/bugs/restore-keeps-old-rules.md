# A restore of an old backup kept the old runtime version

**Mended.** Broken promise.

Found by [an independent test of clocks and restores](../finds/clocks.md).

## How it showed

This build restored a backup of `6fd6bd7e` onto as many machines as it had. The new cluster had runtime version 22, so every fix that waits for `finish-upgrade` was off, and nothing said so.

## Cause

A restore that places the shards anew took the build's version. One that keeps their places kept the saved layout whole.

## Fix

Every restore raises the saved layout to the build's version, before it chooses places.

## Test

`tools/cases/run operator/restore_keeps_old_rules`.

## Cost

The older build cannot run a cluster that this one has restored. It can still restore the same backup.
