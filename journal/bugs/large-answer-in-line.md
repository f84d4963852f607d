# An answer of nearly 64 MiB on a busy key made its leader panic

**Mended.** Crash.

Found by an independent test of workers and deploys.

## How it showed

The replica stopped for a moment, and the step then failed.

## Cause

A line was cut only after it had passed 4 MiB, so its last step could overflow the frame.

## Fix

A step of over 4 MiB joins no line.

## Test

`tools/cases/run workers/large-answer-in-line-panics`.

## Cost

Such a step may conflict more often.
