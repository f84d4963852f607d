# The new data path: what its parts share

A checkout costs about 390 µs of CPU at `499d1cdc`, and [a program that does only the checkout](floor.md) takes 45. Trimming ends at about 260 ([the counts](hot-path.md)), so five stages are
rebuilt side by side: rows, runs, store, edge and loop. This page fixes what they share, so that each can change alone. Each stage's own page has its options and figures.

Imports go one way: `workflows` and `effects` ─▶ `executor` ─▶ `state_machine` ─▶ its rows ─▶ the store.

## An entry

An entry is one buffer, which the leader fills in place. The same bytes are the Raft entry, the WAL's record and the held actions: nothing is encoded twice, or decoded by the leader that wrote it.

| part of an action | has | who reads it |
|---|---|---|
| header | its length, slot and run | a replica, to skip or to index the action |
| attempt, tag, and the actions that it built on | | a leader, after a cut or for an action that waits |
| rows | a flat list of operation, key and value, with keys as the store has them | a replica, which copies them to the store |
| outcome | the dedup record | a leader, when a step is sent again. Until then it is an offset into the log |
| a run's lines | start, journal, history and end | the home's replicas |

- **An action refers to nothing else in its entry,** so that its bytes can later ride with a chain and be logged by another shard.
- **A verdict is a cursor with exceptions:** all actions before a number have settled, but for a list. A bare cursor would stall behind one action that waits for a dead shard. It is logged as ranges ([rows](rows.md)).
- **A tag keeps room for a second kind of point,** which is exact and does not merge by maximum. Logging the chain once needs it.
- Entries and checkpoints of released formats are converted as they are read, by code in one folder that the hot path never calls.

## A row's key

A service that has its shards to itself keeps the keys of `crates/types/src/row_key.rs`, so stored rows do not move. In a shard that services share, the node puts a prefix for the service in front.
No handler or worker sees the prefix. Keys are written into the caller's buffer, and the store takes and gives borrowed slices: it copies a row once, into the table that becomes its file.

## A chain

A chain is one allocation, made at its home and passed by pointer from step to step on a thread. It is encoded only to leave the node. What few chains use (a restore's doubt and terms, kin) is behind
one optional pointer. A step changes the chain in place: it adds a point, pops a hop, and replaces the input.

The *owner* of a step, whose rows it can reach, is a service and a key. It is not a shard, since two services may share one.
