# An effect waited for a default of another member of its union

**Mended.** Hang.

## How it showed

Found by [an independent test of the fixes for released programs](../finds/released-programs-fixes.md). An effect took `Capture | Refund`, and only `Capture` had a random default. A whole `Refund` paused its run: "`receipt` is missing".

## Cause

Each member that was tried noted its missing fields, even if it then did not fit.

## Fix

A union passes on only the notes of the member that it has chosen.

## Test

`tools/cases/run python/other_members_default_stops_effect`, and `sdks/python/tests/test_omitted_fields.py`.

## Cost

One context variable is set for each member that is tried.
