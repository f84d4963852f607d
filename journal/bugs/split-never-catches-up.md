# A split did not end under heavy writers

**Mended.** Hang.

## How it showed

The manual admitted it, and an independent test of speculation showed it with rows of 500 KB and flushes of 300 ms.

## Cause

There were two. A parent whose log had no room dropped its child's requests, so the copy never began. And the copy gains on at most 2 MiB for each flush. The first attempt mended only that.

## Fix

The child's requests log nothing, and are always heard. New steps and starts on the moving slots wait while the copy has sent less than three times what they have written, unless the child has stopped taking rows. A freeze waits until few bytes are left, and not only few rows.

## Test

`features/held_up_split.rs`, `tools/cases/run speculation/split_never_catches_up`.

## Cost

Such writers, and the other steps of the moving keys, wait for seconds at a time.
