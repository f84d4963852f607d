# A data folder that was away for a few seconds was taken for damage, and all three replicas deleted their tables

**Mended.** Lost data.

## How it showed

A running cluster's folder was renamed, and renamed back 8 s later. Every table of two shards was gone from all three nodes. In one run of seven the nodes
made new folders instead, and founded an empty cluster.

## Cause

Every "no such file" counted as damage, even from a write. A replica answers damage by installing nothing, which it retried until the folder was back.
And a node that booted again inside its process created whatever folder it did not find.

## Fix

- A node knows its folder by the handle that it locked. Before the store or the log changes a name, the path must still lead there, or the node steps down.
- "No such file" is damage only if a file that the manifest lists is missing while the folder is in place.
- Later boots of a process neither create the folder nor accept an empty one, as a bare mount point is. Only the data folder itself is ever created with its parents.
- A wrong verdict [no longer deletes anything](verdicts-delete-data.md).

## Test

`crates/storage/tests/folder_away.rs`, and `a_folder_that_has_gone_is_not_made_anew_nor_is_an_empty_one_taken_for_it` in `tests/disk/folder.rs`.

## Cost

A node whose folder is emptied while it runs stays down until its process is started anew. That is K98, and it stays: the same folder results if its files were moved to another disk and will be copied back. `a_folder_that_was_emptied_for_good…` has both histories, and is expected to fail. A handle on the identity file would not tell them apart, since a move to another disk unlinks it too. Two `stat` calls for each change to the store and each segment.
