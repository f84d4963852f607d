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

A step also remembers each object that it has read with such a null, from a row or its input. That very object takes its nulls wherever it is stored, so changing it in place makes no step wait. So does an equal copy of a part of the input.
A new object that equals one in another row makes the step wait. Giving it the nulls was rejected: a transfer of a whole balance to a new account would waive that account's fee.

If one copied null changed how its new row was read, all the copied nulls were dropped. Now only those with that name are.

## What is left

A changed copy in another place, such as `replace(item, id=2)`, and a value that an older handler returns or an older workflow passes on. The copy looks like a new object, which must get the default. Waiting for every new object of that shape would stop most handlers after an optional field is rolled back.
An enumerable symbol would survive a spread in TypeScript, but `isDeepStrictEqual` sees it, so the application's comparisons would change.

A step that swaps one item for a new one still waits, even if the field's default was null too. A stored null does not tell its default, and the build that knew may be gone.
The cure for both is for manifests to name the nullable fields that have another default, and for the cluster to remember those names. Such a null could then count as filled, and any other be dropped. The nodes now remember [which fields an input's types have had](stray-null-stops-step.md), but that is not enough. A manifest has no schema of a row, and leaves out computed defaults. A node of `6fd6bd7e` refuses a manifest with a new field, so the cure needs a second version of the workers' protocol, and has not been built.
Rust's guide demands that a new `Option` default to `None`.

## Test

`tools/cases/run python/null_comes_back_as_default`, `sdks/python/tests/test_rows_across_builds.py` and `sdks/typescript/test/readings.test.js`. For items that move, `test_unknown_nulls.py` and `unknown-nulls.test.js`. For copies, `test_copied_nulls.py` and `copied-nulls.test.js`. For a null that the row knows, `test_mixed_nulls.py` and `mixed-nulls.test.js`. `test_a_changed_copy_of_an_item…` is expected to fail.

## Cost

A walk over each input and row that a step reads or rewrites, and a second conversion if it has a null. The nulls of a removed field stay in their rows. After a build that gave items an optional field is rolled back, a step that removes one item and adds a new one waits until the field is retired. So does one that stores an equal copy of an item in another row.
