# A restored schedule ran a time that fell between `up` and `init`

**Mended.** Broken promise.

## How it showed

An independent test of backups found it. The schedule had `missed: skip`.

## Cause

A node took its own start for the beginning of the cluster.

## Fix

That time moves on until the node hears of a coordinator.

## Test

`tools/cases/run operator/schedule_runs_before_init`.

## Cost

None.
