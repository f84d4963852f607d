# A split doubled a stock that several keys shared

**Mended.** Wrong answer. [A row now belongs to its step's key](../row-ownership.md), and the tests are `rows` in the simulator's `features`.
The rest of this page is the first fix, which watched for sharing and has been deleted. Its proof under "What is left" assumes that rows have free names.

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

**A row that is deleted between its users** takes its label with it. So a leader remembers who used the last 4,096 rows or more that it
deleted, and compares with that where it finds no row. Keeping them all would let a queue fill the disk.

**A row that a second key first uses after the split** is refused. The child is sent the name of each row that stays, and the parent's purge
leaves the name of each that went. Such a name is stored as a value with no label, so the look that was made anyway finds it, scans pass it by, and
later splits hand it on. A handler that has touched one fails as a defect, with the table's name, and writes nothing. So does one that touches a
row which is still to be purged.

**A row that a staying key makes during the copy** was missed, since only the moving keys' changes were copied again. Now each round also sends the names that the
others have written, and so does the freeze, up to 4,096 of them.

## What is left

A row that is made when its users are already on different shards: after the split, or by a key that stays once the others have frozen for it, or in a service that
began with several shards. That includes a row whose deletions were all forgotten, by their number or with a leader. Each shard then has its own.
Send every step that uses a row to one key. The test is `nor_one_that_is_first_shared_after_the_split`, in `careless/state.rs`.

No fix keeps the guarantees. Cut two shards off from each other, and let Ada make the row on one and Bob on the other. Ada's shard sees just what it would if
Bob had never come, as with every new record of a sound service, and must then answer: only workflows that need a stopped shard wait for it. So must Bob's.
To refuse either, every step that makes a row would have to wait for some other shard. What else was weighed:

- **Refusing by a row's name,** where that is not the step's key, needs no other shard. But sound services name rows so: Skylark's record of a hold has its checkout's name and its flight's key.
- **Comparing the shards' names afterwards** would find the row only once both guests had their answers.
- **Freezing the keys that stay too** would cover the split's last few flushes, and move the same row to just after them.
- **Remembering every deletion** grows without bound for a queue. It would refuse some more splits, and do nothing for a name that is new.

## Test

`careless::state` in the simulator's `features`, of which `so_is_one_that_was_made_while_the_split_was_copying` is for the copy, and `grow_refuses_to_split_a_shard_whose_keys_share_a_row_and_changes_nothing`
on real processes.

## Cost

A write to a key that was not read now looks for its row: for a new key, one Bloom filter for each of the store's files. The
head, the log and the wire have new fields. A service that shares rows can no longer be given more shards, even if its keys only take turns at a name.

A split copies the names of the rows that stay, again when they are written meanwhile, and each side keeps the other's names for good. So it frees the space of values, and not of names.
