# A peer that has the cluster's secret can crash nodes with forged log entries

**Open.** Security.

## How it showed

It needs the secret, and with TLS a machine's certificate too: in effect, control of one machine. Entries that make no sense among
real work then fail the state machine's assertions. If one is committed, every replica of that shard meets it again at each start.
Such a peer can also name any node as a message's sender. The guarantees assume that nodes are honest.

## What to do about it

Guard the secret and the machines' keys, and keep the ports for links off other networks. After such an attack, restore a backup
with a new secret.

## Cause

A follower checks the shape of what its leader sends, but must believe the content, and the state machine asserts that the content
makes sense ([security.md](security.md)).

## Fix

There is none yet. The assertions could become errors that stop only that shard. A liar could still write any sensible entry that
it liked, and stopping that takes another kind of consensus.

## Test

`crates/fuzzing/src/liar.rs`: `nor_does_a_forged_entry_among_real_work`. Marked as expected to fail.
