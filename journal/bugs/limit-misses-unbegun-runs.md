# A new limit missed the runs that were waiting for a worker

**Mended.** Broken promise.

Found by an independent test of undos and limits.

## How it showed

Twenty runs were started with no worker. The next build limited them to two at once, and all twenty began.

## Cause

The proxy asked about a limit once, at the start.

## Fix

The home asks again before it sends a first activation. If there is a limit by then, it journals that, and the run queues.

## Test

`tools/cases/run workflows/limit_misses_unbegun_runs`.

## Cost

One journal line in such a run, from runtime version 23 on.
