# An awaited checkout never ended under Skylark's mixed workers

**Mended.** Hang.

## How it showed

Found by an independent test of clients. A charged checkout that had begun under `--workers rust --await-steps` stayed paused.

## Cause

The Python checkout lacked the patch `await-steps`.

## Fix

It has that side too, for the runs that took it.

## Test

`tools/cases/run http/awaited-checkout-never-ends-in-mixed`.

## Cost

Nothing.
