# A signal with a start took an empty id

**Mended.** Broken promise.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). The run began, and could not be polled.

## Cause

The router matches an empty segment in the middle of a path, and ids had no lower bound.

## Fix

An empty id gets 400.

## Test

`tools/cases/run reports/empty_id_starts_run`.

## Cost

None.
