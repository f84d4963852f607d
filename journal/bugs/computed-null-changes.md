# A `None` that a factory had made came back as another value

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs-2.md). A confirmed order had no promotion. After a restart with one in the environment, it had that promotion.

## Cause

[A model's unset nulls are left out](undo-sets-unset-fields.md), whatever has made them. The check read the value back in the writing process, where the factory still gave `None`.

## Fix

A null is left out only if the field's default is `None` itself, and the class's source does not compute it. Writing every null of a row was rejected, since a stored patch would again wipe the fields that it leaves unset.

## Test

`test_an_unset_null_is_left_out_only_if_its_default_is_a_literal`.

## Cost

Such a field comes back set, as in `6fd6bd7e`. A field that was left unset still follows a deploy that changes its literal default of `None`.
