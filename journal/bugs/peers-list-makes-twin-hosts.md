# A new host behind NAT took the old host's claim from a peer's list

**Mended.** Wrong answer.

## How it showed

An [independent test of the fixes to members](../finds/member-fixes.md) gave a new host another machine's file from `hosts/`, as the guide says for a move back. Both hosts listened on one private address. Both voted, and a checkout was charged twice.

## Cause

The list had a claim from the new host's address, so that host made none of its own.

## Fix

A list names the node that saved it. Any other node [renews the claim](old-disk-believes-old-host.md), as it does for a list that came with its data. A list of `6fd6bd7e` names nobody, and counts as the node's own only beside its data.

## Test

`replication/peers-list-behind-nat`.

## Cost

One more field in the saved list.
