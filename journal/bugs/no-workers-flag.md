# Services cannot run as programs of their own, and `skylark up` has no `--workers`

**Mended.** Broken promise.

## How it showed

Skylark's outside interface was drawn up with `up --workers`, which was to run the workflow and its services as separate programs,
some in other languages. The command refuses that flag as an unexpected argument.

## Cause

It was never built.

## Fix

[Workers](../worker-protocol.md) were built, and [Skylark's services were written for them](../skylark-in-workers.md).

## Test

`tools/stories/run workers_flag`, and `tools/drivers/tests/contract/workers.rs`.
