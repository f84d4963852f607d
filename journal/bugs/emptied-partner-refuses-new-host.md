# An emptied node with the old cluster file refuses its partner's new host

**Open.** Hang.

## How it showed

An [independent test of the fixes to hosts](../finds/host-fixes.md) gave m0 a new host, killed m2, and emptied m1's folder before m1 had the new file. The pair did not restart. The new host's log says that the file is needed.

## Cause

A node that knows no claim believes one only at the address in its file, or from a third node.

## What was tried

The host was let in if it had left the address in the file. That [lost data after a move back](old-host-after-a-move-back.md), and was undone.
In both histories the two live processes have the same folders and files, and no other answers. So no rule can serve the one and refuse the other. The age of the file could tell, but only by the clocks.

The host could remember whether that peer had ever been given the new file. That would not do either: a machine can move back before any peer's file has changed.

## Test

`replication/emptied-partner-of-a-new-host` is expected to fail. `replication/empty-disk-after-an-unlisted-move-back` is the other history.
