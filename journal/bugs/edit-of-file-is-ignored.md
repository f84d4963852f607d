# `up` does not refuse a changed count in `[nodes]`, or a machine's removal from `machines`

**Open.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

`up` became ready after either edit, though the guide says that it refuses them.

## Cause

`ClusterFile::check_against` compares neither with the stored layout.

## Why it stays

A refusal would keep machines that run with such a file from starting after an upgrade.

## Test

`tools/cases/run operator/edit_of_file_is_ignored operator/removal_from_file_is_ignored`.
