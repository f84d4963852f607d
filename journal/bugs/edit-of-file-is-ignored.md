# `up` does not refuse a changed count in `[nodes]`, or a machine's removal from `machines`

**Mended.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

`up` became ready after either edit, though the guide says that it refuses them.

## Cause

`ClusterFile::check_against` compares the file with the stored layout, which does not tell its first machines and nodes from later ones. So an edited file looked like an outdated one.

## Fix

`plan.json` keeps those lines as the machine first saw them, and `up` compares the file with that. Growth never changes them, so an outdated file passes.
So does a file that was edited under the last release, which a comparison with the layout would have kept from starting after an upgrade. A machine that is decommissioned or left out may be removed.

## Test

`tools/cases/run operator/edit_of_file_is_ignored operator/removal_from_file_is_ignored`, and two tests in `cluster/file/tests.rs`.

## Cost

One optional field in `plan.json`. A machine that starts in an empty folder has nothing to compare with, and takes an edited file.
A machine that has not saved a decommission [asks the coordinator](old-disk-refuses-a-removal.md).
