# A default name that began with the date charged twice

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the fixes for released programs](../finds/released-programs-fixes.md). An idempotent charge had a default id such as `2027-01-09T22:22:01.966Z-order`. Its worker was killed in the call, and the second attempt charged under another id.

## Cause

[An effect is called with a missing time](time-default-is-refused.md), and any text that began with a date counted as one.

## Fix

In Python and TypeScript, the whole text must be a date or a time. Otherwise the step waits.

## Test

`tools/cases/run workers/dated-name-charges-twice`, `sdks/python/tests/test_omitted_fields.py` and `sdks/typescript/test/omitted-fields.test.js`.

## Cost

A time in an unusual format now waits too. A bare time or number from the clock still passes, so it must not name the call.
