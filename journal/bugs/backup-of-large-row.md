# No backup could be made once one row passed 10 MiB

**Mended.** Broken promise.

## How it showed

A pool with 1.8 million items taken in a ragged pattern has a row of that size. `backup` then always exited with 4, and said to
check that the cluster was up.

## Cause

A part of a backup is at least one row, and the commands' HTTP client reads 10 MiB at most unless it is told otherwise.

## Fix

The limit is lifted. The answer comes from the operator's own cluster.

## Test

`remote.rs`: `an_answer_of_many_megabytes_is_read_whole`.

## Cost

None.
