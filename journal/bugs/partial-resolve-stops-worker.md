# A `resolve` that was a `partial` kept a Python worker from starting

**Mended.** Crash.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). `at_most_once` raised `TypeError`.

## Cause

[The check of a second parameter](keyword-parameter-is-never-called.md) asked `typing` for hints, which it gives only for plain functions.

## Fix

The check then uses the annotation in the signature.

## Test

`tools/cases/run reports/partial_resolve_stops_worker`.

## Cost

None.
