# A row of folder format 13 is shared by the keys of its slot

**Open.** Lost data.

## How it showed

Found by an independent test of Rust applications. After its table became nested, the key `book-626` read and deleted the old row `ada`.

## Cause

Format 13 stored a row's name and its key's slot, and not the key. `ada` and `book-626` share a slot. So a folder in which `ada` wrote that row has the same bytes as one in which `book-626` did, and in the second that key must find it.

## What is left

All of it. Refusing the key would make one in 256 of the old rows with free names unreadable for good. Judging by the table's other rows would be a guess. While such a row exists, do not give its name to another key's row.

The loss stays silent, though the design asks for a refusal or a doubt where two histories look alike. Either would fall on the row's rightful key too, and nothing could lift it, since no record says which key that is.

Hiding the old row from the key that deletes it, and keeping its bytes, was also judged on paper. Ada's row would survive `book-626`. But if the row was that key's own, scans and the key `ada` would go on seeing a row whose deletion was confirmed. The wrong read would stay too.

## Waiting was tried

A step was made to wait, and say why, if it met an old row that may also belong to the key which equals its name. That stops `book-626`. But of 2,000 keys that each read their own old row under a free name, as the guide tells them to, 8 paused for good.
So it was taken out. Nothing can end such a wait: a key's read proves nothing, since both histories have it.

Waiting only where the table's other old rows all look like their names' own was judged on paper. It cannot help a table of one row, and it still stops one in 256 of the tables that have a single freely named row beside such rows.

## Test

`tools/cases/run rust/old_row_is_shared` is expected to fail. The other history is `rows::flat_to_nested::a_key_of_the_same_slot_as_a_name_keeps_its_old_rows_of_that_name`.
