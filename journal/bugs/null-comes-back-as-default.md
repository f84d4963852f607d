# An older worker erased a null, which came back as the field's default

**Partly mended.** Lost data.

## How it showed

Found by an independent test of services in Python and TypeScript. A row gained `monthly_fee: int | None = 5`. A run set it to `None`, an older worker rewrote the row, and the fee was 5 again.

## Cause

A null does not count as filled, so a type that lacked the field dropped it.

## Fix

Python and TypeScript write a row's unknown nulls back. Waiting for such a null would stop every rolling deploy that adds an optional field.

An item of a list is known by its value, or by its place if no other has moved. At first an item that had changed both looked new, and lost its nulls. So did one that moved to another field, or to another key of a map.
Now the step waits for a build that has the field, if an object with such a null is gone and a new one has its path or its fields. A retired field makes no step wait. Giving the nulls to every new item was rejected: an item that is truly new must get the default.

What is left: a null that an older handler copies from its input, or from another row. That write looks like one of a new value, and waiting for it would stop most handlers after an optional field is rolled back. Rust's guide demands that a new `Option` default to `None`.

## Test

`tools/cases/run python/null_comes_back_as_default`, `sdks/python/tests/test_rows_across_builds.py` and `sdks/typescript/test/readings.test.js`. For items that move, `test_unknown_nulls.py` and `unknown-nulls.test.js`. `test_an_item_that_is_copied_to_another_row…` is expected to fail.

## Cost

A walk over a row at each rewrite, and a second reading if it has a null. The nulls of a removed field stay in their rows. After a build that gave items an optional field is rolled back, a step that removes one item and adds another waits until the field is retired.
