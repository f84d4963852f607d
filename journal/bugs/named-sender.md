# A peer that has the cluster's secret can speak in another node's name

**Partly mended.** Security.

## How it showed

By reading. Two messages name a sender other than the node at the far end of the link: one that a follower passes on to its leader, and a parcel
that a relay carries round a bad link. Any node could send either.

## Cause

The receiver believed the name.

## Fix

A leader takes a message in another's name only from a member of its own shard.

With TLS, [votes and entries were signed](relay-forges-votes.md) first. From runtime version 23 so is all else that goes by a relay, and what is not is dropped.
A signature for each message would take a core for each ten thousand a second. So those of one turn that go the same way share one, and a busier node has longer turns.
A bundle begins with a byte that no message does, so that neither's signature holds for the other. A key for each pair of nodes would be cheaper still, but needs a handshake through the relay, and again after each restart.

Until `finish-upgrade`, work is sent and believed as `6fd6bd7e` does. No rule of voting has changed.

## Test

`a_node_that_holds_no_replica_cannot_speak_for_another`, in `tools/fuzzing/src/forger.rs`, and `a_relay_cannot_make_up_work_once_the_cluster_is_upgraded`, in `crates/node/src/net/signatures.rs`.

## Cost

What a former member passes on is dropped, and its sender sends it again. So is what a node relays after `finish-upgrade`, until it has heard of that.
Across a bad link, each turn takes a signature and some 500 bytes for each peer and class of message. On three machines that added about a millisecond to Skylark's median at 500 checkouts a second, and nothing that [could be told from noise](../finds/order-fixes.md#what-the-signatures-cost) at 3,000. Sound links pay nothing.

## What is left

- Without TLS a machine has no key of its own, so any member can link as any other. `a_relay_cannot_make_up_a_message_from_another_node`, in `forger.rs`, is expected to fail.
- A follower can name any node to its own leader. The name counts for reports to the coordinator, for word of an outside call, and for where a notice is sent. Only the main thread can sign, and the sender does not know that its message will be passed on.
- A relay can repeat what it has carried, and make up the probes by which routes are chosen.
- A liar can forge work, gossip, orders and, as a leader, any entry under its own name. Preventing that takes another kind of consensus. The guarantees assume honest nodes.

It needs the secret, and with TLS a machine's certificate. Guard those, and after such an attack restore a backup with a new secret.
