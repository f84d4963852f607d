# Writes are lost if a build with `Table::new` leads after one with `Table::nested`

**Open.** Wrong answer.

## How it showed

A table was changed from `new` to `nested`, and the lead passed to and fro between the two builds, as it does in a rolling restart. The old build read
the row as it was before the new build's write. Its own write was then hidden from the new build. A counter or a pool that the new build had begun started again from zero.

The upgrade from `6f4629af` is not affected, since it stops every node and the old build refuses the folder afterwards.

## Cause

A nested row has another stored key than a flat one. The nested declaration reads both, nested first. The flat one knows only its own.

## Fix

There is none yet. These were thought through, and none was built:

| option | why not |
|---|---|
| A nested row that is named by its own key is stored flat. | A flat row says whose it is only by an 8-bit hash, so one other key in 256 that uses the name would read it, in tables that were never flat too. |
| Every flat access looks for a nested twin. | A lookup for each row on the checkout's path, and a blind `put` would read the store again. |
| A shard stores which tables have nested rows, and only those look. | The likeliest. The mark must follow splits, snapshots and undecided actions, and flat scans need it too. Skylark declares `records` both ways on purpose. |

## What is left

All of it. Keep the table as it is and add a nested one under another name, or stop every node of the old build before one of the new build starts.

## Test

`rows::flat_to_nested::a_row_keeps_every_write_while_builds_that_declare_it_flat_and_nested_take_turns`, in the simulator's `features`. Marked as expected to fail.
