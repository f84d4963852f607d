# An older worker erased a null, which came back as the field's default

**Partly mended.** Lost data.

## How it showed

Found by an independent test of services in Python and TypeScript. A row gained `monthly_fee: int | None = 5`. A run set it to `None`, an older worker rewrote the row, and the fee was 5 again.

## Cause

A null does not count as filled, so a type that lacked the field dropped it.

## Fix

Python and TypeScript write a row's unknown nulls back. Waiting for such a null would stop every rolling deploy that adds an optional field.

What is left: an item of a list is known by its value or its place. If both have changed, it looks like a new item, and loses its unknown nulls. Rust's guide demands that a new `Option` default to `None`.

## Test

`tools/cases/run python/null_comes_back_as_default`, `sdks/python/tests/test_rows_across_builds.py` and `sdks/typescript/test/readings.test.js`.

## Cost

A walk over a row at each rewrite. The nulls of a removed field stay in their rows.
