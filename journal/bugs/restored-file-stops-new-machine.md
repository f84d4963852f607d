# A restored cluster's file stopped a machine that had lost its folder

**Mended.** Hang.

## How it showed

The file of a restored cluster named its workers' services under `[shards]`, as the manual says. `up` on an emptied machine exited with "this program has no services of its own". [An independent test of the operator's manual](../finds/operators-manual.md) found it.

## Cause

`up` drafts a layout from the file before it asks any peer, and the draft refused a service that the build lacked.

## Fix

If the file's `id` has a restore's mark, the draft passes over such lines. They are still checked against the backup, and against the stored layout.

## Test

`operator/restored_file_stops_new_machine` and `the_file_of_a_restored_cluster_may_name_its_workers_services`.
