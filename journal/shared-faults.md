# Keeping one replica's trouble from the others on its node

With one node a machine, dozens of replicas share a process, a log and a folder. What used to cost one replica could now
cost a third of a small cluster. Each story below is in `crates/simulator/tests/scenarios/shared_nodes.rs`.

## A damaged table

**Problem.** A bad checksum anywhere in the settled store emptied the whole folder. Every replica on the node lost its
state and its vote, and each of their shards had spent its one bad disk. With another machine down, they all stopped.

| option | why, or why not |
|---|---|
| Start the node again, without that shard's folder. | The others keep their data. But a restarted replica has no vote, so with another machine down they still all stop. |
| Give every read an error path. | There are some twenty, under handlers, escrow and splits, and each would need its own way to undo half an action. |
| **Let the read pass as "absent", and drop the replica before anything is seen.** | Chosen. It is what a failed read already did for a whole node. |

From the failed read until the end of that input or turn, the thread sends and logs nothing. Then the replica is deposed,
its outside calls and checkpoints of that turn are taken back, and it installs an empty state, as after an override. To
everyone else it has crashed and come back with an empty disk. The thread's other replicas lose a few messages, which they
send again.

When the store meets the damage by itself, in a merge, it tells the replica first, and saves none of that shard's checkpoints
until an install has *ended*. Were the install's start enough, a checkpoint already on its way could land on top of one
that was skipped, and a crash then would leave rows with a hole in them under a sound manifest.

A disk that refuses a read, and saved bytes that pass their checksum but cannot be decoded, still stop the node and empty
nothing. The second would be a bug, and so the same on all three replicas. Damage in the shared log still costs every
replica what came after it.

## A stuck thread

Raft's heartbeats come from each leader's own thread, so a stuck one loses its leaders in the usual time. But any thread's
status told the coordinator that the node was alive, and the stuck thread's replicas were never rebuilt. Now the
coordinator keeps each thread's silence, and goes by the longest. Leaders on the node's other threads still get its orders.

Not solved: a stuck thread keeps the shared log from being trimmed, until the node is restarted.

## An idle shard, and a stalled disk

An idle replica writes its last record again every 4,096 flushes, so the log before can go. A leader seals entries
without waiting for its own disk, up to 64 MiB, since its two followers are a quorum. The story for this failed as soon
as one follower's messages were allowed to wait, since every commit then waited with them. So a leader whose disk is behind
its own commit index hurries both.

## What the simulator found

It now pauses single threads and damages single tables. The one failure in the first 7,000 seeds was a checker's: it wanted a
killed run to count a rollback that came after the kill.
