# An undo made its step wipe the fields that the sender had not set

**Mended.** Lost data.

## How it showed

Found by [an independent test of the fixes for released programs](../finds/released-programs-fixes.md). A handler applied a change with `exclude_unset`. Once the call had an undo that takes no input, the handler also got `email=None` as set, and wiped the stored address.

The other way round, a first step with no hint raised `KeyError` for an unset null, if its undo had the model as its hint.

## Cause

The first step and all undos read one JSON value. [It had all its nulls](unset-nulls-break-programs.md) whenever an undo's type differed from the input's, needed or not. The first step was never asked.

## Fix

The nulls are sent only if the first step or an undo would read the input otherwise without them, or is in another program. A handler that takes no input needs none.

## Test

The cases `undo_makes_patch_wipe_field`, `typed_undo_makes_patch_wipe_field` and `untyped_step_misses_unset_null` in `tools/cases/python`, and `sdks/python/tests/test_omitted_fields.py`.

## Cost

Two more readings of an input that has unset nulls, for each undo of another type. If an undo does need the nulls, the step still finds those fields set, as in `6fd6bd7e`.
