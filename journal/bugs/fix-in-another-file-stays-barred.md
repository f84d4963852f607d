# Barred code stayed barred after a fix in another file

**Mended.** Hang.

## How it showed

Found by independent tests of the Python SDK and of workers. The run was still paused 30 s after the fixed worker had connected.

## Cause

The default label of a build covered only the declared functions, or their files.

## Fix

It covers every loaded source file.

## Test

`tools/cases/run python/fix_in_another_file_stays_barred`, `tools/cases/run workers/fix-in-called-function-stays-barred`.

## Cost

A worker digests those files as it starts.
