# A machine with an old disk refuses a file that lacks a decommissioned machine

**Mended.** Broken promise.

Shown by [an independent test of the fixes to hosts and the cluster file](../finds/file-fixes.md). It came with [refusing edits of the file](edit-of-file-is-ignored.md), and was never released.

## How it showed

m4 was decommissioned and taken out of the file, which the guide allows. m1 then came back on an earlier image, and its `up` exited with "the machine `m4` is missing".

## Cause

`up` judged by the list of decommissioned nodes in its own folder. That list is old on an old disk, and empty until `finish-upgrade`.

## Fix

Before it refuses, `up` asks the coordinator which nodes are drained. It saves a removal that it has accepted, so a later start needs no coordinator.

## Test

`tools/cases/run replication/old-disk-after-a-removal`, and `a_changed_count_of_nodes_or_a_removed_machine_is_refused…`.

## Cost

A machine that is only drained may be removed too. If the coordinator is silent at the first such start, `up` still refuses, and starts once the line is back.
