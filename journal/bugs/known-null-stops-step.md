# A step waited for a field that its type had

**Mended.** Hang.

## How it showed

Found by [an independent test of the SDKs' later fixes](../finds/sdk-fixes-2.md), before any release. A row kept the last two visits, and the third visit never ended. Its Zod schema left nulls out, or its pydantic model read the field under a new name.

## Cause

To tell [an unknown null](null-comes-back-as-default.md) from a retired one, the SDK puts 0 there and reads the row again. It took any error for an unknown field, even a text field's refusal of 0.

## Fix

Each field is tried alone, and the step waits only if the reading would drop it.

## Test

`tools/cases/run reports/known_null_stops_step reports/renamed_null_stops_step`.

## Cost

One more reading of the row for each field in doubt.
