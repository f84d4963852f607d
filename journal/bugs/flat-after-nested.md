# Writes were lost if a build with `Table::new` led after one with `Table::nested`

**Mended.** Wrong answer.

## How it showed

A table was changed from `new` to `nested`, and the lead passed to and fro between the two builds, as it does in a rolling restart. The old build read
the row as it was before the new build's write. Its own write was then hidden from the new build. A counter or a pool that the new build had begun started again from zero.

The same change had a second fault, also with a full stop, and in a cluster that never had format 13. Another key of the same slot that used the name `ada` read
Ada's row, counter and pool as its own.

## Cause

The row that a key names had two stored keys, one for each declaration. The nested one read both, and the flat one only its own.
And a flat row of this format looked like one of format 13, on which any key of its slot falls back.

## Fix

That row has the flat key under both declarations. Its label gains a byte which says that it is its key's own, and no other key falls back on a row that has it.
So a cluster that never had format 13 has nothing to fall back on. The log has the same fact, in three new variants of `Write`, since a log of format 13 is still replayed.

| option | verdict |
|---|---|
| Every flat access looks for a nested twin. | A lookup for each row on the checkout's path, and a blind `put` would read the store again. |
| A shard stores which tables have nested rows, and only those look. | The mark must follow splits, snapshots and undecided actions. It leaves the second fault. |
| A nested write leaves a marker in the flat row, at which the flat build waits. | Two writes, runs that pause in a rollout, and it leaves the second fault. |
| Every new row gets a nested key, and both declarations fall back. | No old row is ever overwritten. But the payment's read, which misses, costs a second lookup, and each take costs one more. |
| The flat key for both, and no fallback in a cluster that was founded in this format. | An upgraded cluster would show one key another's new row, in tables that were never flat too. |
| The flat key for both, and one bit for each action that says which format logged it. | A take that goes on in an old counter would label it as another key's, if the undecided take that began the counter were then discarded. |
| **The flat key for both, and each write says whether the row is its key's own.** | Chosen. |

## Cost

One byte in the store for each row that its key names, which is one row for each checkout. The log has no more bytes, and nothing has another lookup. The time was not measured.
A nested row under its key's own name is now shorter, and a read that misses it makes one lookup where it made two.

Format 13 did not store keys, so the name of one of its rows still must not be given to another key's row. That limit has one more case: the key that equals
the name now uses the old row under `nested`, as it does under `new`, and as it did in the release if the two keys shared a shard. Avoiding that needs a `put` that reads.

## Test

`rows::changed_declarations`, in the simulator's `features`. Three of its five tests fail without the fix. A fourth fails if only stored rows are told apart, and undecided ones are not.
`rows::flat_to_nested::a_key_of_the_same_slot_as_a_name_keeps_its_old_rows_of_that_name` holds the old rows that look most like new ones.
