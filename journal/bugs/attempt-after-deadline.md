# An idempotent effect's first attempt began long after its deadline

**Mended.** Broken promise.

## How it showed

A one-time code with a deadline of 5 s waited at the barrier for a stalled shard, and was sent ten minutes late.

## Cause

The deadline was looked at before the intent and before each repeat, but not when the barrier opened. A step that was parked or held
also started its time again.

## Fix

A chain carries the time at which it reached its leader, through every queue, and the barrier looks at it too. The failure is
retryable, since nothing was called, unless a restore has put the run in doubt.

## Test

`features/deadlines.rs`.

## Cost

None.
