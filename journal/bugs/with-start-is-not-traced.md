# A run that a signal started was not traced

**Mended.** Broken promise.

Found by [an independent test of the reports](../finds/reports.md).

## How it showed

A sampled request to `with-start` ran its workflow, and the collector got nothing.

## Cause

Only a plain start asked the tracer.

## Fix

A signal with a start asks it too, on every route.

## Test

`tools/cases/run reports/with_start_is_not_traced`.

## Cost

Such a signal uses up a sample even if its run exists, as a repeated start does.
