# An older worker erased a null, which came back as the field's default

**Mended.** Lost data.

## How it showed

Found by an independent test of services in Python and TypeScript. A row gained `monthly_fee: int | None = 5`. A run set it to `None`, an older worker rewrote the row, and the fee was 5 again.

## Cause

A null does not count as filled, so a type that lacked the field dropped it.

## Fix

A Python or TypeScript worker refuses a field that may be null but has another default, as Rust's guide demands. An unknown null can then be dropped. Waiting for such a null would stop every rolling deploy that adds an optional field.

At first, the SDKs wrote a row's unknown nulls back, and traced them through moved items and copies. That could not follow a changed copy, or a value that a workflow passed on, and it made [steps](known-null-stops-step.md) [wait](stray-null-stops-step.md) for no reason.

## Test

`tools/cases/run python/null_comes_back_as_default`, `test_row_defaults.py` and `row-defaults.test.js`.

## Cost

A type such as `fee: int | None = 5` must give up its null or its default.
