# Catching up, and knowing when a replica has

## A snapshot of any size

**Problem.** Rows went in chunks of 512 KiB, but the head went whole with the last one, and the head holds every waiting
workflow. With 2,500 inputs of 60 KB it passed the links' limit of 96 MiB and was dropped, with only a counter to show it.
The follower never caught up, and the next fault stopped the shard. The simulator's links had no limit, so it saw nothing.

| option | why, or why not |
|---|---|
| Raise the limit. | It moves the cliff, and one such message holds up the heartbeats behind it. |
| Cut the head into pieces. | It leaves a large row, such as a ragged pool, with the same cliff. |
| **Send keys, values and head as one sequence of fields, cut anywhere.** | Chosen. No chunk is larger than `chunk_bytes` and a few bytes, whatever is in it. |

The two limits of a link now belong to the protocol crate. A real link logs an error for a message that is too large, and a
warning when its backlog starts to drop messages. The simulator drops at the same backlog, and fails a run on a message that is too large.

## Many snapshots at once

**Problem.** On ten real machines at 20,000 checkouts a second, a lost node's 120 replicas were rebuilt from its two fellows, up to sixteen at a time,
each with a chunk of 512 KiB under way. It took 7 s. A fellow and a receiver called each other silent, the p99 went from 50 ms to 2.5 s, and 971 checkouts were refused.

| option | why, or why not |
|---|---|
| The coordinator orders one replacement at a time for each source. | It works in rounds of half a second, so 60 shards take 30 s or more however small they are. And it has no say when a node comes back empty. |
| A limit in bytes a second. | A setting, and wrong on the next network. |
| A source serves one transfer at a time. | It needs a queue across threads, and a slow receiver holds up the rest. |
| **A node's transfers share one chunk's worth.** | Chosen (`transfers.rs`). With eight, each chunk is an eighth. A node sends 512 KiB for each round trip, so less when its link is busy. |

The simulator could not show it, since its narrow links had a queue for each peer and class. `NarrowUplink` has one for all. At 200 Mbit/s, with 25 replicas
of 1.5 MB to rebuild, a customer waited up to 279 ms and live nodes were suspected six times. Now the longest wait is 66 ms, none is suspected, and the copying takes under 2 s.
A node that comes back empty failed the same story, and now has a longest wait of 68 ms.

The price is a slower rebuild on a wide, distant network: at a round trip of 10 ms a source sends at most 50 MB a second. The entries that follow a snapshot are still paced by the shard.

## `caught_up`

**Problem.** It said only that every replica was trusted. A follower that was paused keeps its trust however far behind it
is, so the shard above was `ok`. The simulator asked the same question, and with snapshots never offered to such a follower,
all 52 scenarios still passed.

| option | why, or why not |
|---|---|
| Compare each replica's last index with the leader's. | They answer at different moments, so under load they never agree. And an old leader's uncommitted tail would count. |
| Allow a lag of so many entries. | An idle shard could lack its last few for ever. |
| **The leader compares what each voter has acknowledged with its commit index of a second ago.** | Chosen. It is the same under any load, and costs one sample a tick. |

The same samples show a leader that has work and commits nothing, as when two disks hang while their nodes answer heartbeats.

The simulator no longer takes the cluster's word. At rest, each voter's disk must hold its shard's last commit. With `never-offer`
applied and `caught_up` as it was, that check alone fails 3 of the first 100 seeds.
