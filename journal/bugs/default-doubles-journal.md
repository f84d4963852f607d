# A value that lacked a changing default was journaled twice

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs-2.md). A run with 100 results of 100 KB failed at the journal's limit of 16 MiB. Each result lacked a time.

## Cause

[The patch that keeps a default for replays](default-is-made-anew.md) held the whole value.

## Fix

In all three languages it holds only the differences, if those are shorter.

## Test

`test_a_workflow_journals_only_what_it_has_filled_in`, `probed-defaults.test.js` and `only_what_was_filled_in_is_journaled`.

## Cost

A comparison of the two values. TypeScript still journals a whole value that has `undefined` in it.
