# A peer that has the cluster's secret can speak in another node's name

**Partly mended.** Security.

## How it showed

By reading. Two messages name a sender other than the node at the far end of the link: one that a follower passes on to its leader, and a parcel
that a relay carries round a bad link. Any node could send either.

## Cause

The receiver believed the name.

## Fix

A leader takes a message in another's name only from a member of its own shard.

## Test

`a_node_that_holds_no_replica_cannot_speak_for_another`, in `crates/fuzzing/src/forger.rs`.

## Cost

What a former member passes on is dropped, and its sender sends it again.

## What is left

A follower can still name any node to its own leader, and any node can pose as a relay, but only for work: with TLS, [votes and entries are signed](relay-forges-votes.md).
It needs the secret, and with TLS a machine's certificate. Guard those, and after such an attack restore a backup with a new secret.

Work could be signed in the same way, but that would take a core for each ten thousand messages a second across a bad link. It would take nothing from a liar, which can forge gossip, orders and, as a leader,
any entry under its own name. The guarantees assume honest nodes.

`a_relay_cannot_make_up_a_message_from_another_node`, in the same file, is expected to fail.
