# A defect after a charge was a clean failure

**Mended.** Wrong answer.

## How it showed

[An independent test of services](../finds/services.md) found it. A run charged a card, and the SDK then refused the next step's input. The run failed, not in doubt, so its client would order again.

## Cause

The node never saw the refused step, and took the failure for the code's own choice. It did the same with the SDKs' `not sent`, whose words differ from its own.

## Fix

No defect counts as the code's choice, nor does that refusal. Its ending names the effects and children that stand.

## Cost

More defects are in doubt.

## Test

`tools/cases/run hides_charge hides-charge`.
