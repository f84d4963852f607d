# The check of a pydantic model missed a field in a set, and misjudged others

**Mended.** Lost data.

## How it showed

Found by an independent test of the Python SDK. An older worker dropped a newer field of a set's members for good. A field under `AliasChoices` counted as dropped, `extra="forbid"` failed a run that should have waited, and some sets were written unsorted. A large `dict` took the square of its length.

## Cause

The check skipped sets, and looked for each part of the model by its name.

## Fix

The model and its JSON are walked together. Each item of a stored set is checked against the member that is most like it. Only if a value cannot be read otherwise, its forbidden fields are overlooked, and then judged as any others.

## Test

`tools/cases/run python/set_of_models_drops_field`, `tools/cases/run python/alias_counts_as_dropped`, `tools/cases/run python/forbid_fails_in_a_deploy`, `tools/cases/run python/model_set_is_unsorted`, `tools/cases/run python/model_with_a_set_blocks_worker`. `sdks/python/tests/test_type_changes.py` generates pairs of types. It found that pairing by scalars alone confuses sets of sets.

## Cost

A large set of models is many times slower to read and write.
