# A missing field with a default from the clock was refused

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs.md). A refund whose schema had `requestedAt` with a default from the clock was never called, and its run ended. HTTP clients got 400 for leaving out such a field.

## Cause

[The fix for changing defaults](default-is-made-anew.md) made the ingress and each effect demand such a field. An effect answered `not-called`, which is final, and an undo's input has no sender who could fill the field.

## Fix

The ingress no longer demands the field, since a workflow journals what it fills in. The exception is [a default that no journal can keep](omitted-default-is-not-journaled.md).

An effect's `call` is made if the missing defaults are only times. Any other changing default may be the name by which the external system tells a repeat, so the step waits for a deploy, and does not fail. `resolve` waits for a missing time too, since it might look the call up by that.

Filling the default once, before the first attempt, would need a new message and a new record.

## Test

`tools/cases/run workers/effect-default-stops-refund`, `tools/cases/run python/omitted_default_is_refused`, `sdks/typescript/test/effect-defaults.test.js` and `sdks/python/tests/test_released_programs.py`.

## Cost

Each attempt of an idempotent call gets its own time, as in `6fd6bd7e`, and as if its code had read the clock. So such a time must not name the call, and `record` reads yet another. A program whose effect relies on a random default must change.
