# `schedules delete` succeeded for a mistyped id

**Mended.** Wrong answer.

## How it showed

The tenth check of the promises found it. The command exited with 0, and the real schedule went on.

## Cause

A repeated deletion must succeed, and looked the same.

## Fix

A schedule's version outlives it, and counts apart the changes that found no schedule. The command fails if there never was one.

## Test

The test of schedules in `examples/transfers/tests/processes`.

## Cost

One more query when nothing was deleted.
