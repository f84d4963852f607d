# `done()` hid a charge, and lost a signal

**Mended.** Lost data.

## How it showed

Found by an independent test of the Python SDK. After `if not task.done(): task.cancel()`, a run that had charged failed cleanly, and an acknowledged signal was neither read nor listed. A `gather` inside one that timed out did the same, since asyncio calls `done()` itself.

## Cause

Any look at a finished task counted as receiving its result.

## Fix

`done()`, `cancelled()` and callbacks are glimpses: the step is named and not undone, and the signal is listed. A finished `gather` that is cancelled is revoked when the code asks for the same again. [The design](../held-results.md) has the rules.

## Test

`tools/cases/run python/done_counts_as_received`, `tools/cases/run python/callback_counts_as_received`, `tools/cases/run python/nested_gather_loses_signals`, `tools/cases/run python/nested_gather_hides_a_charge`, and `sdks/python/tests/test_revocation.py`.

## Cost

Code that relies on `done()` alone gets leftovers. A run that revokes a finished task journals the patch `tidewater.revocation`.
