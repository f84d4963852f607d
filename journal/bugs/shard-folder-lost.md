# A replica whose shard's folder was lost started over without end

**Mended.** Broken promise.

## How it showed

With `settled-store/2` removed under one node, that replica started over 903,710 times in 30 s and logged 140 MB. It was never rebuilt.

## Cause

The install that should have ended the damage wrote into the missing folder, and that was damage again.

## Fix

An install for a damaged shard makes its folder again, and ignores what has become of the files that it replaces. If the folder is lost while the node is down,
the log begins after rows that are not there. That used to be dropped in silence. Now it is logged and set aside, and the replica [counts as a bad disk](damaged-log-cut-silently.md).

## Test

`a_shard_whose_folder_is_lost_is_damaged_once_and_can_then_be_saved_again` in `crates/storage/tests/disk/store.rs`.

## Cost

None.
