# An abandon took back steps that the history showed as succeeded

**Mended.** Broken promise.

## How it showed

[An independent test of the core under strain](../finds/strain.md) abandoned a run whose chain was stuck at an outside call. The step before the call went from `succeeded` to `in_doubt`, and its undo was owed only if it had happened.

## Cause

The history infers that the steps before a call have succeeded. The kill's report went by answered recalls alone.

## Fix

The report draws the same inference, from the same calls.

## Test

`tools/cases/run abandon_takes_back_steps`.

## Cost

None.
