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

A follower can still name any node to its own leader, and any node can pose as a relay. Raft's appends and pings are never taken from a
relay, but [its votes can be](bug-best-log-behind-a-cut.md), and so are the messages of a recovery election. It needs the secret, and with TLS a machine's certificate. Guard those, and after such an attack restore a
backup with a new secret.

A relay is needed just when two nodes cannot reach each other, so they can agree on no key of their own, and the one that they share is the liar's too.
Each message would have to be signed with its machine's key. That would take nothing from a liar, which can forge gossip, orders and, as a leader,
any entry under its own name. The guarantees assume honest nodes.

`a_relay_cannot_make_up_a_message_from_another_node`, in the same file, is expected to fail.
