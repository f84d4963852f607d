# An `identity` file that failed its checksum, or was missing, emptied the whole data folder

**Mended.** Lost data.

## How it showed

Removing the file's last newline deleted the node's log and store, with only a warning. Done on three nodes, it founded an empty cluster.

## Cause

Data that could be anyone's was treated as nobody's.

## Fix

Refusing to start in every such case would break another promise: one corrupt disk heals unaided, and rot hits this file like any other. So there are three cases.

- Half of the checksum that this node would write is still there. That is 32 bits of proof of cluster, node and format, so the file is written anew and the data is used.
- The file is well formed but is not ours and fails its checksum. Someone has edited it, and the start stops.
- Otherwise the log and the store are [set aside](verdicts-delete-data.md), and the new log is marked as [damaged](damaged-log-cut-silently.md). One such node heals. Two or three wait, and found nothing.

## Test

Three tests in `crates/storage/tests/disk/folder.rs`, from `a_folder_that_cannot_be_trusted_is_set_aside…` on.

## Cost

None.
