# An input whose validator emptied a set paused its run

**Mended.** Hang.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs-2.md). A model dropped blank tags, and a client sent only a blank one.

## Cause

The check for lost fields pairs each item of a set with a member of its reading, and took an empty reading for a list that had lost items.

## Fix

A set may become empty, as it may shrink.

## Test

`test_a_validator_may_empty_a_set`.

## Cost

None.
