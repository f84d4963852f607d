# A new field whose default was an enum's member paused replays

**Mended.** Hang.

## How it showed

Found by [an independent test of the SDKs' later fixes](../finds/sdk-fixes-2.md), before any release. A step's pydantic input gained such a field, with the enum in another module, and a run in flight paused.

## Cause

A manifest has [only the defaults that are the same in every process](default-reverts-deploy.md). A model's were judged as JSON, where an enum's member is a text that the model's module lacks.

## Fix

A model's default is also judged as a Python value, as a dataclass's is.

## Test

`tools/cases/run reports/enum_default_pauses_replay`.

## Cost

None. A new field whose default is computed, or is another module's constant, still needs a patch.
