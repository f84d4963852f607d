# A `HashSet` in a flattened enum's variant paused a replay in a Rust worker

**Mended.** Hang.

## How it showed

Found by reading, when [sets were first sorted](../remote-workflows.md#sets). A node has no type for a worker's values, so it took such a set in another order for another input. A replay paused, and a repeated start was a conflict.

## Cause

The serializer knows a `HashSet` by its type's name. Under `#[serde(flatten)]`, serde copies a variant's fields into a buffer of its own first, where a set is already a list.

## Fix

Such a value is read and written again 32 times. An array whose order varies is a hash set, and is sorted. Sorting every list would reorder a `Vec`. Sorting all that stay equal would reorder a `BTreeSet`, and pause the runs that have one.

## Test

`hash_set_in_a_flattened_variant_is_written_sorted`, in `sdks/rust/src/value/sorted_sets.rs`.

## Cost

32 more readings for each write of a value that has such a variant and an array.
