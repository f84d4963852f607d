# A replaced host voted again, beside an emptied peer or behind NAT

**Partly mended.** Lost data.

## How it showed

An [independent test of replication](../finds/replication.md) sold a seat twice in two ways. An old host that had been refused ran on, and restarted every shard with a peer that had lost its folder. And two hosts with one private address both voted.
It also found that an old host with no list ousted the new one, and that a lost `hosts/` could split the cluster.

## Cause

Only peers remembered an ousting, in one file apart from their data, and a host was known by the address that it listened on.

## Fix

The model `tools/models/src/hosts.rs` came first. It fails without any one of the first four rules.

1. A host that is told of a later claim saves that, and opens no link afterwards.
2. From runtime version 23 on, the latest claim ousts all others, even of its own address.
3. That alone would lock out a folder that is put back after its node ran in an empty one. So an ousted folder claims again, in a new boot with no vote, if the peer that refuses it has *dialled* it and the later claim has its address.
4. A node that knows no claim for a peer believes one only from a third node, or at the address in its own cluster file. If the claim names another address, it dials back.
5. The same goes for a new claim from an address that was ousted.
6. The list has a second copy in the node's data folder.

A first draft of the fourth rule would have kept two new nodes behind NAT apart for good, since each doubts the other's call. So a dial that is refused for doubt still confirms the peer that was dialled.

## What is left

An old host that has never been told, and an emptied peer whose file still names it, look exactly like a pair whose third machine is down. [Copies of one folder](copied-machine-votes.md) are told apart by their boots.

Some old disks also take a host that was never told for the present one, [if its machine has moved back](old-host-after-a-move-back.md).

[A test of the fix](../finds/host-fixes.md) found [two more ways to a second vote](old-disk-believes-old-host.md), and [sound hosts that were refused](sound-host-is-refused.md). Those are mended.

## Test

`tools/cases/run replication/old-host-not-ousted replication/two-hosts-behind-nat replication/wiped-old-host-ousts-the-new replication/lost-hosts-split-the-cluster`, `links/tests/hosts.rs`, and the model's tests, of which
`an_old_host_that_was_never_told_gets_no_vote_from_an_emptied_peer_whose_file_names_it` is expected to fail.

## Cost

Three more objections in the handshake, and two more syncs when a claim is saved. A `DIR` that is put back boots once more, and rejoins about a second later.
