# A machine's old host came back beside its new one, and both voted

**Partly mended.** Wrong answer.

## How it showed

m2 was given a new host. The old one booted again, and a partition left a quorum on each side. A flight's one seat was
confirmed and charged to two travelers.

## Cause

A link spoke for whichever node it named, and rejoining takes a node's earlier boots to be dead.

## Fix

Holding a link to the address in one's own file does not do: in the middle of the change the files differ, and each host has
a peer that takes it. So the move is written down. A node that starts at an address for the first time *claims* its id, with
the time. Claims go ahead of anything else on every link. A node saves a later claim, then drops and refuses every link by an
earlier one from another address, whatever its own file says.

A new host starts untrusted. It gets its vote from an entry that the leader appends after hearing from it, and that the other
follower has acknowledged, or from a unanimous election. Either way both other replicas have had a message from someone who knew
the claim, and so have saved it first. From then on the old host neither hears nor is heard by any of the shard's replicas. That
is a dead boot, whose last messages may still be on their way, which rejoining and its model already allow. So no rule of voting
changes. Clocks only decide which host wins. If they are wrong the new host is refused, and its log says so.

Two hosts at one address are one node to every peer, as is a copy of a running machine. That can only be if the network gives
one address to two hosts, and [the guide](../../docs/operating/growing.md#a-new-host) has a safe way round it.

## What is left

[A later fix](ousted-host-votes-again.md) covers old and empty disks and NAT, and says what remains. [Another](copied-machine-votes.md) covers copies.

## Test

`links/tests/membership.rs`: `a_host_that_has_been_ousted_loses_its_link_and_gets_no_other`. `processes/membership.rs`:
`a_machines_old_host_is_refused_for_good_once_it_has_had_a_new_one`.

## Cost

A new greeting and frame, and a `hosts` folder. At a cluster's first start each node saves that once for each peer, at most.
The guarantees now say what they had always assumed: that two hosts never run one machine at the same address.
