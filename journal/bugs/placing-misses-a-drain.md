# A command that places shards failed if a machine was drained meanwhile

**Mended.** Hang.

## How it showed

Two independent tests saw it, as K99. The command waited out its patience for replicas that would never go there.

## Cause

It read the drained machines once.

## Fix

It reads them at each look.

## Test

`tools/cases/run operator/placing_misses_a_drain`.

## Cost

One more request to the coordinator for each look.
