# A run paused for a limiter that its own worker still declared

**Mended.** Hang.

Found by an independent test of workers and deploys.

## How it showed

A new build dropped a workflow and its limiter. An old worker stayed for the runs under way, which paused.

## Cause

The catalog kept retired code, but not retired limits.

## Fix

A limit is retired too, unless the new manifest has a limit or code of that name.

## Test

`tools/cases/run workers/retired-limiter-stops-old-runs`.

## Cost

A retired limiter stays listed.
