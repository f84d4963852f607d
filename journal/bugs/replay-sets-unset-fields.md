# A replay set a pydantic model's unset fields

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). After a worker's restart, a change of meal also changed four seats to one.

## Cause

[A journaled reading](default-is-made-anew.md) has every default written out, and a model counts each field of its JSON as set.

## Fix

A replay also reads what was sent, and takes the set fields from that.

## Test

`tools/cases/run reports/replay_sets_unset_fields`, and `sdks/python/tests/test_replayed_defaults.py`.

## Cost

One more reading of such a value in each replay.
