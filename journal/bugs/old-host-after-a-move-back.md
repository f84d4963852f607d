# After a move back to a former address, the host in between voted again

**Partly mended.** Lost data.

## How it showed

An [independent test of the fixes to members](../finds/member-fixes.md) moved a machine from address A to B and back. A peer with the newest cluster file, and an empty or old folder, then restarted every shard with the host at B. A seat was sold twice.

## Cause

Two rules took a file that gives a former address for an old file. A doubted host was let in if it said that it had left that address, and a node did not doubt its disk if that knew the address as a former one.

## Fix

The first rule now holds only for a node that has a claim and does not doubt it, so that a host which moves back is still let in. In place of the second, a node saves the address that its file gave when it last knew the file to be no newer than the claim. It doubts a host at another address than the file's whenever the file has changed since.
While it doubts, it dials only the file's address: a first try still dialled the saved one, and believed whoever answered.

A disk from the first time at A agrees with the file, and took the host at B for a new one. So, as an independent reader suggested, a process believes a move that its file does not show only once it has had another machine's list of hosts.

## What is left

A peer that was never given the file with B, and whose disk is from B's time, still votes with B while no other machine is in reach. The two have the same folders and files as a pair that has merely restarted, which must serve. So no fix is possible.

## Test

`replication/old-host-after-a-move-back`, `old-disk-after-a-move-back`, `first-disk-after-a-move-back` and `empty-disk-after-an-unlisted-move-back`, and the model's `after_a_move_back_an_old_host_votes…` and `a_disk_from_before_a_move…`.
`replication/second-disk-after-an-unlisted-move-back` is expected to fail. The control of `replication/emptied-partner-of-a-new-host` is its other history.

## Cost

[An emptied node with the old file refuses a sound new host](emptied-partner-refuses-new-host.md) again, while no third machine is up. So does a node with the old file that has never met the new host, and has heard no other machine since its start.
