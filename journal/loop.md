# The loop, the links and the WAL

Two shapes of cluster must get cheaper. **Three big nodes** should answer 150,000 checkouts a second, and each had one thread that encoded, wrote, read and decoded every message.
**Eighty light nodes** on one host should have a p99 under 22 ms, and make 19 to 30 writes a checkout. The budget for these stages, in µs a checkout at saturation, was 35 in place of 72.

**The budget is missed, and a node with one thread is not measurably cheaper.** What was gained is that the main thread of a big node has a third to a half less to do. Nothing that we tried helps light nodes.

## How it was measured

Three nodes share four cores, with data in memory, [shared shards](../docs/operating/starting.md#shared-shards) and a closed loop, for 3 or 4 s. One build had each change behind a switch. It had frame pointers and no LTO,
so its figures are dearer than those of `cargo build --release`, and than [the earlier table](hot-path.md). The host's other cores ran compilers, at a load of 50 to 200, and the same run varied from 360 to 400 µs.
A *pair* is two clusters on the same cores at once. Every answer was right; the books were not read. **Nothing was timed on a big node, or on 80.**

| µs a checkout, by call stack, one thread a node | `499d1cdc`, with LTO | now, without | budget |
|---|--:|--:|--:|
| WAL, Raft, barriers and ticks | 24 | 29, of which about 11 are [LZ4](#compression) | 12 |
| links | 17 | 23: the kernel 6, and encoding and decoding 16 | 8 |
| the loop, routing, waking and polling | 31 | 32, of which about 8 are polling | 15 |

## Who writes to a link

| option | verdict |
|---|---|
| Each thread has its own sockets, as in [the floor](floor.md) | Not built. A turn would write to every thread of every peer, where packets are [the limit among many machines](packets.md). Each socket would need its own prefaces, and its own [stamps](../crates/node/src/net/links/stamps.rs), which assume one stream to a peer. |
| One lock round all the links | Not built. It is held for as long as the main thread used to work. |
| **One queue for each peer, which any thread fills and writes** | Kept. A thread that finds another writing leaves its frames to it. Frames keep one order, so prefaces, stamps and gossip still go first. |

The main thread still reads the sockets, but deals out chains, requests and responses without decoding them. A hop between big nodes passes one main thread, where it passed two.
Once the main thread is busy half of the time, shard threads also pass on requests for other nodes, and the WAL's pool writes flushes of over 32 KiB. That was forced on to be timed, since no main thread got so busy here.

| `--threads 3`, µs a checkout | main threads | all threads |
|---|---|---|
| all through the main thread; two pairs with the next row | 80; 85 | 560; 594 |
| shard threads write and decode | 58; 57 | 579; 582 |
| the same two alone, on a later build | 64, and 44 | 445, and 451 |
| two pairs on that build: without shedding | 54; 55 | 510; 512 |
| with it | 40; 39 | 513; 503 |
| alone: all through the main thread, and both changes | 63, and 35 | 439, and 469 |
| at 2,500 a second: through the main thread | 263; 286, with a p50 of 14.5; 11.4 ms | 1,041; 1,003 |
| shard threads write and decode | 207; 196, with 16.4; 14.2 ms | 1,119; 1,038 |

So the work moves, and the total rises by up to 7%, since each thread's turn ends in writes of its own. With nine threads on four cores the median was worse too. The change is for nodes that have a core for each thread, and **must still be timed on those.**

Of the main threads' remaining 35 µs, about 11 grow with the bytes: reading, and copying entries out. We estimate that this fills half of each main thread at 150,000 a second.
Three threads cost about a fifth more than one, where they cost 37% more. That is the doing of shared shards.

## Fewer copies

An entry was copied four times on its way to a socket, and twice on its way from one. Now it is once each way: a batch's parts share the log's bytes, and a write gathers the queues' buffers.
A flush of over 8 KiB takes the queue's buffer with it. In the simulator, allocations fell from 180 to 168 a checkout with 4 shards, and from 244 to 222 with 40. These were not timed alone.

## Compression

The WAL was compressed whenever the main thread was idle half of the time. A cheaper path, or a main thread that has shed its work, would have turned that on under full load, where it [costs 3 ms of p99](cores-for-shard-threads.md).
So it now goes by the rate of logging. The writers' threads took 28; 18; 24 µs a checkout by the old rule, and 7; 19; 11 by the new.

**What remains is a false alarm.** The pacer times a flush until the main thread sees its end. Long turns therefore pass for a queue at the disk, which turns compression on for 1 to 128 s.

## Light nodes

Twelve nodes on the four cores, at 2,200 a second, have about the cores of 80 on 27, and half of their load. Single runs:

| | µs | writes | context switches | p50 / p99, ms |
|---|--:|--:|--:|---|
| as it is, first and last | 1,671; 1,687 | 22.7; 22.9 | 20.1; 19.8 | 15.3 / 24.1; 15.3 / 23.7 |
| `--flush-depth 8` | 1,623 | 21.3 | 20.5 | 15.3 / 27.3 |
| a seal or flush goes up to 0.2 ms early, if the thread is awake | 1,612 | 23.1 | 20.2 | 15.0 / 26.8 |
| timers may be 0.15 ms late | 1,630 | 22.8 | 19.7 | 15.0 / 24.4 |
| the second follower waits 6 ms, for 3 | 1,688 | 22.1 | 20.8 | 15.5 / 30.8 |
| notices and responses wait 1 ms | 1,675 | 21.1 | 18.2 | 17.1 / 39.6, on a noisier host |
| `SCHED_BATCH`, so that a woken thread preempts nobody | 1,640 | 22.0 | 15.5 | 15.5 / 29.5 |
| no cache before the allocator | 1,576 | 22.8 | 21.4 | 15.3 / 25.3 |

None was kept. **We had expected the kernel to dominate, as it does in the floor. It has a quarter.** The rest is our own code, each part two to three times as slow as at saturation: the steps' handlers take 49 µs for 17, and logging them 61 for 24.
A node wakes for one or two messages, on a core that two others have used since, so we infer that it misses the caches for its code. The clearest case was the witness, whose two calls of `format!` took 14 µs a checkout, and more than its write. It now writes its digits itself.

## The old tuning

Each was switched off alone. **All of it stays.**

| without | CPU over the other side | verdict |
|---|---|---|
| the allocator's cache | pairs: 0.99; 1.04; 1.05 | It still earns its lines on a busy node, though not on a light one. |
| warming | pairs: 1.04; 1.02 | Likewise. |
| polling | pairs: 0.97; 0.95; 0.98. Alone: 1.00; 1.06; 1.01, with 3 to 8% fewer answered. At 4,000 a second: 0.90; 0.91; 0.90 | We removed it from small nodes on the strength of the pairs, and put it back. In a pair, polling takes time from the other cluster, and looks dearer than it is. |
| affinity | not timed | It acts only on a node with eight cores. |

Fat LTO with one codegen unit was not timed again. It [gave 8%](hot-path.md), and one thin link already takes 17 minutes of CPU. Take it once the path has stopped changing.

## What was not built

- **Leaving idle replicas unticked.** With shared shards a thread has three or four replicas, and ticks take 0.4 µs of a checkout, or 5 of 1,670 on light nodes. Likewise for the walks of the active list, of which a turn's last three became one.
- **Commits and watermarks that ride on other writes.** Commit indexes already go with the next entry, and watermarks with chains. A notice that waits delays its barrier, as the table above shows.

## Next

[turns.md](turns.md) has what became of these.

1. Time a flush by when it was last seen unfinished. That should end the false alarm, and [the pacer's wider spacing](threads-under-load.md#against-the-release) under load.
2. Encode a chain by hand, or keep its remaining hops encoded. Serde's passes over chains are about half of the links' time, and the kernel a quarter.
3. For light nodes, make the code that a turn runs smaller and closer together: a profile-guided layout, and huge pages for it. Only logging the chain once removes turns.
4. Time big nodes on a quiet host, with and without affinity and polling.

One failure is unexplained. With four threads a node, on three cores that compilers also used, the schedule `cut-link` once refused 97 requests, from 3 s into a one-way cut until it was mended. It refused none in ten more runs of that build and its neighbours.
Six of those shared the three cores at once, and all six missed the p99 of 500 ms by up to 92 ms, including two that sent everything through the main thread.

## The threshold of compression, and a slow disk

With the threshold at 8 MiB a second, the story `a_node_with_a_slow_disk_takes_bounded_memory` failed in one of two runs of CI. Its nodes log about twice that, so they had stopped compressing.
The node whose syncs take 500 ms trims its log late, and so kept far more of it. The threshold is now 32 MiB a second. The story's limits stayed.

| MB after 80 s, in each run | the slow node's memory | its peer's | the slow node's log |
|---|---|---|---|
| `499d1cdc` | 512 | 288 | 56 |
| 8 MiB a second | 541; 574 | 255; 288 | 363; 521 |
| 32 MiB a second | 542; 509; 542; 573 | 351; 383; 319; 319 | 245; 80; 157; 207 |

The log is still longer than in `499d1cdc`, and that is not explained. The slow node's store was twice its peers' size, so its checkpoints and merges are the place to look. [The cause](store-under-load.md#a-slow-disk) was found later.
[The latest table](full-size-2.md) was made with the lower threshold. Its nodes log 25 MB a second or less in the rows of 12 and 24 nodes, which now compress, and have not been timed again.
