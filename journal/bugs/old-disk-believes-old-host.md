# A peer's old disk, or a copy of a node's data, let a replaced host vote

**Mended.** Lost data.

## How it showed

An [independent test of the fixes to hosts](../finds/host-fixes.md) sold a seat twice in two ways. A peer was put back to an image from before a replacement, and restarted every shard with the old host, although its cluster file named the new one.
And a new host behind NAT, seeded with a copy of `nodes/`, voted beside the old.

## Cause

A saved claim was believed whatever the file said. The copy of the list in the data folder carried the node's own claim to the new host.

## Fix

At its start a node *doubts* each peer whose address in the file [is new to its disk](old-host-after-a-move-back.md), since its disk may be older than that file. It hears such a peer once it answers at that address, or a third node that has no doubt vouches for it.
Doubts travel with the claims, so that two nodes which both missed the replacement do not vouch for each other.

A claim that is found only with the data is renewed. The new one is less than a second later than the old, and not of the present time: an old host that has lost `hosts/` must not oust its successor.

## Test

`replication/old-host-and-an-old-disk`, `replication/copied-data-behind-nat`, and the model's `a_peer_that_believes_its_old_disk_against_its_file_lets_an_old_host_vote`.

## Cost

After a restart, a node hears a peer behind NAT only once it has dialled it or heard a third node. If all restart at once, that takes about a second.
