# A charge before `continue_as` was hidden by a clean cancellation

**Mended.** Wrong answer.

## How it showed

[An independent test of services](../finds/services.md) found it. A workflow charged, continued, and was cancelled. Nothing was in doubt, although the same code in one run names the charge.

## Cause

A run made the lists for its successor as for a success, which leaves out the steps that have no undo.

## Fix

From runtime version 23, those lists end with a mark if any such step stands. The last run shows it only if it is stopped. The steps are not listed, since a workflow may continue for ever.

## Cost

One more pass over the steps at `continue_as`, until the mark is set.

## Test

`tools/cases/run python/continued_run_hides_charge`.
