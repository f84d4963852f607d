# After a move back to a former address, the host in between voted again

**Partly mended.** Lost data.

## How it showed

An [independent test of the fixes to members](../finds/member-fixes.md) moved a machine from address A to B and back. A peer with the newest cluster file, and an empty or old folder, then restarted every shard with the host at B. A seat was sold twice.

## Cause

Two rules took a file that gives a former address for an old file. A doubted host was let in if it said that it had left that address, and a node did not doubt its disk if that knew the address as a former one.

## Fix

The first rule now holds only for a node that has a claim and does not doubt it, so that a host which moves back is still let in. In place of the second, a node saves the address that its file gave when it last knew the file to be no newer than the claim. It doubts a host at another address than the file's whenever the file has changed since.
While it doubts, it dials only the file's address: a first try still dialled the saved one, and believed whoever answered.

## What is left

A disk from the first time at A sees a host at B just as it would see a sound new host, which must be let in. So does one whose file was never changed to B.

## Test

`replication/old-host-after-a-move-back`, `replication/old-disk-after-a-move-back`, and the model's `after_a_move_back_an_old_host_votes_if_its_own_word_or_a_former_address_clears_it`.

## Cost

[An emptied node with the old file refuses a sound new host](emptied-partner-refuses-new-host.md) again, while no third machine is up.
