# A split doubled a stock that several keys shared

**Partly mended.** Wrong answer.

## How it showed

A lodge kept ten beds in one counter, and its steps were keyed by guest. That is right on one shard. After `grow`, it sold 18.

## Cause

A row moves with the key of the step that last wrote it. The other side finds no row, and starts from zero. Nothing checked for that.

## Fix

After a handler has run, each row that it read or wrote is compared with the slot of that row's last writer, settled or not. If
they differ, the shard logs the table's name in its head. That covers refused takes, plain reads, blind writes and queries. The
note is logged before the action, so no action survives without it.

A parent with such a note begins no attempt, and drops one that is under way. It looks in the same turn in which it would log the
release, so no release follows a note. That is the guarantee. The rest is for the operator:

- `grow` reads the notes first, and fails with the table's name before it proposes anything, since a layout never shrinks.
- If the note comes later, the new shard stays empty. It counts as caught up and lists no workflows, so `up`, `restart`, `drain` and
  `workflows list` are not held up. `grow` fails with the same words.
- A note would otherwise last for ever, though the code had been mended. `grow --forget-shared-rows SERVICE` clears it, and the
  shard notes it again if it was not.

## What is left

A service that breaks the rule, in a way that its shard has not seen by the time of the split, still gets a stock on each side.
Either a second key first uses the row after the split, or the row was deleted each time before another key used it. Send every step
that uses a row to one key.

Two shards each see a row used by one key, just as they would if each key had its own row of that name. To notice, they would have
to ask each other about every new row, or keep a label for every row that was ever deleted. The tests are
`nor_one_that_is_first_shared_after_the_split` and `nor_one_whose_row_is_deleted_between_guests`, in `careless/state.rs`.

## Test

`careless::state` in the simulator's `features`, and `grow_refuses_to_split_a_shard_whose_keys_share_a_row_and_changes_nothing`
on real processes.

## Cost

A write to a key that was not read now looks for its row: for a new key, one Bloom filter for each of the store's files. The
head, the log and the wire have new fields. A service that shares rows can no longer be given more shards.
