# Leaving out a model's unset nulls broke three kinds of program

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs.md). A union's `Refund` was sent as a `Capture`. An undo with a type of its own missed a field, so a charge stood. A set of models changed its order, so a run in flight paused.

## Cause

[To keep unset fields unset](python-value-comes-back-changed.md), each pydantic model left out their nulls as it was written. A model cannot see the union or the set around it, or who reads it.

## Fix

Every value is written and sorted with all its nulls, as in `6fd6bd7e`. One later pass over the whole value, `_unset_nulls.py`, leaves nulls out where the shorter JSON reads back the same. It decides class by class, so a union's member does not cost the other models their unset fields. A chain has all its nulls if an undo [would read it otherwise without them](undo-sets-unset-fields.md).

Always writing the nulls would be simpler. But a handler that applies a patch with `exclude_unset` would again wipe the fields that its sender had not set.

## Test

The cases `unset_union_member_changes`, `unset_union_member_fails`, `undo_misses_unset_null` and `set_order_pauses_upgrade` in `tools/cases/python`, and `sdks/python/tests/test_released_programs.py`.

## Cost

One more pass over each input or row that has a model, and a reading for each class if the shortest form does not read back. In those unions and chains, unset fields come back set, as in `6fd6bd7e`.

That release left some sets unsorted: a `RootModel`'s, and those under an enum's keys. They are sorted now, as replay needs, so a run in flight that has sent one can pause. The changelog says to let such runs end first.
