# A `HashSet` in a flattened enum's variant pauses a replay in a Rust worker

**Open.** Hang.

## How it showed

By reading, when [sets were first sorted](../remote-workflows.md#sets). The manual says that the order of a set does not count. But a node has no type for a worker's values, so it takes such a set in
another order for another input. A replay then pauses, and a repeated start is a conflict. An effect's digest differs too, which matters only if a restore has lost the run and it is started again. Linked code is not affected.

## Cause

The serializer knows a `HashSet` by its type's name. Under `#[serde(flatten)]`, serde copies a variant's fields into a buffer of its own first, where a set is already a list.

## What is left

All of it. Use a `BTreeSet` there. A run that has paused has the old order in its journal, so it must be killed.

Sorting every list from that buffer would reorder a `Vec`. Sending the journal's inputs to the worker, for its types to compare, would mend replays but not starts.

## Test

`hash_set_in_a_flattened_variant_is_written_sorted`, in `sdks/rust/src/value/sorted_sets.rs`. Marked as expected to fail. It shows the order, and not the pause.
