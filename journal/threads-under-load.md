# Threads under load

With 400 shards on 12 nodes of one host, 30,000 checkouts a second had a p99 of 39 to 163 ms, and the goal is 15. Each node's main thread never rested. The default layout was full at under 40,000 a second, with eight cores idle.
**The goal was not reached,** on 12, 24 or 80 nodes.

## How it was measured

    tools/scripts/measure-host --up 'FLAGS' --load '--answers-only --warm-up 3 --seconds 5'

Each figure is one such run, as p50 / p99 in milliseconds to the gateway, on a 32-core virtual machine. Every answer was right. Figures in one row come from one machine and one build, with the change behind a switch.
Rows differ in both, and all came before flushes really overlapped. Unless a row compares them, all had [batched appends](#batched-appends), which were not kept. A star marks a run from which the physical host took over 1.5 s.
The same variant's p99 differs by a factor of two between runs, so trust the medians, and those only to about 2 ms.

A *paired* figure is the main threads' CPU in two small clusters that ran at the same time on the same eight cores, with a turn every 0.6 ms. Two equal clusters differed by 1%.
Their batches were larger than those of 12 nodes, so pairs understate what is saved for each entry or turn.

[The trials' patch](threads-under-load.patch) has the script, which also times each thread, and the code of what was not kept.

## Where the main thread's time goes

With 100 replicas, and only two peers:

| | share |
|---|--:|
| Raft for each entry: sealing, appends, WAL records, acknowledgements | 29% |
| handlers, with their JSON | 13% |
| the workflow | 10% |
| settling | 10% |
| logging steps | 8% |
| sockets | 10% |
| waking other threads | 5% |

Nearly every hot instruction is a load that misses the cache. With eleven peers, sockets must take far more: at 22,000 a second the thread is still never idle, and spends the spare time on 11.6 writes a checkout in place of 7.9 (15.4 / 19.9).
From that we infer 20 to 25 µs for a write and its read, and turns of over half a millisecond. A checkout waits for about eighteen turns besides its flush. To get under 15 ms, a turn would have to take a quarter of a millisecond, and its writes alone take more than half of that.

## What was kept

| change | without | with |
|---|---|---|
| wake-ups for responses and followers' batches are coalesced | | paired 1% less CPU |
| notices and responses wait for two turns, 12 nodes | 24.1 / 36.9; 24.3 / 44.9 | 24.8 / 75.2; 22.2 / 34.9 |
| for four turns | | 19.9 / 28.4 |
| for two turns, 24 nodes | 21.6 / 34.5 | 19.3 / 35.1; and 43.4 / 393, with 109 refused, as a fresh machine's first run |
| for two turns, the default layout | 11.5 / 14.8 | 11.6 / 15.2 |
| a busy thread polls, 24 nodes, on three machines | 29.2 / 146; 40.2 / 91.8; 23.8 / 35.2 | 21.9 / 34.9; 19.5 / 32.7; 19.3 / 35.1 |
| four shard threads and four homes a node, for three and two | 11.0 / 14.0 | 10.9 / 14.0, for 0.66 ms of CPU in place of 0.57 |
| the same at 55,000 a second | 18% refused | 5% refused |

So notices wait for four turns, but not at all while turns are short. We did not measure that mixture by itself. Nor did we time two small changes: a log's end is now in its own fields, where the lookups had 2.6% of the samples, and a barrier is searched only for shards that it waits for, which had 1.4%.

Polling gives the core to any other thread first. We had meant it never to happen on a crowded host, and 24 nodes on 27 cores showed otherwise. With a threshold of 60% on the default layout, 10,000 a second (11.1 / 15.4) was no better than 30,000, and 44% gave 11.3 / 14.5 for 11.6 / 15.2 at the full rate.
So a node with eight cores polls from 35%, which is a guess.

## Against the release

All that was kept, with the new store, workers and overlapping flushes (`04848edc`), in turns with `6f4629af` under one generator. The host took 0.4 s a run at most.

| nodes | `6f4629af` | `04848edc` |
|---|---|---|
| 12 | 21.2 / 36.4; 20.9 / 28.5; 21.6 / 34.3 | 21.9 / 38.1; 23.8 / 73.8; 22.5 / 46.0 |
| 24 | 24.4 / 50.9; 22.5 / 41.0; 22.5 / 34.4 | 21.4 / 31.5; 22.6 / 330; 20.7 / 33.0 |
| 80, at 10,000 a second | 18.2 / 43.9; 17.1 / 25.3; 16.7 / 23.9 | 17.7 / 26.0; 17.2 / 25.0; 18.1 / 26.5 |

So 12 nodes are slower than in the release, and the others about level. These gains have at best paid for what else was added. We do not know what caused the 330.

The default layout is slower too. These runs lasted 9 s:

| | p50 / p99 | messages a checkout | CPU ms |
|---|---|--:|--:|
| `6f4629af` | 11.7 / 14.9; 11.4 / 14.7; 11.3 / 14.5 | 16.4 to 16.7 | 0.59 |
| `04848edc` | 13.0 / 16.4; 13.3 / 17.5; 13.2 / 17.0 | 12.5 to 13.6 | 0.69 |
| without io_uring | 13.0 / 17.0; 12.9 / 16.4; 13.2 / 17.2 | 12.7 to 13.7 | 0.69 |
| with the release's shards and threads | 13.4 / 17.6; 13.1 / 16.8; 13.4 / 18.1 | 10.9 to 11.8 | 0.60 |
| the same without io_uring | 13.4 / 18.2; 12.0 / 15.7; 12.6 / 15.6 | 11.8; 14.8; 13.4 | 0.60 |
| the release's threads, with a home on each | 13.7 / 17.4; 13.4 / 19.7; 13.3 / 18.2 | 11.6 to 12.5 | 0.60 |

The fourth shard thread explains the CPU, but not the latency. Fewer messages go with a higher median, so we suspect that flushes are spaced too widely. Before flushes overlapped, this layout had 15.3 messages and 11.6 / 15.2.
The pacer counts the time to compress and write a larger flush as queueing, which would widen the spacing and make the next flush larger still. The last thresholds for polling and for shared writes are untested.

A trial on `a8440922` then fixed the spacing at 550 µs and the window at the full depth. Runs of 6 s took turns. The first two had 1.4 and 2.0 s stolen:

| p50 / p99 | the pacer | fixed |
|---|---|---|
| the default | 13.4 / 37.9; 13.0 / 16.7; 12.9 / 15.8 | 12.4 / 17.7; 11.8 / 15.6; 11.7 / 15.3 |
| 400 shards on 12 nodes | 27.1 / 111; 24.9 / 48; 28.0 / 145 | 28.3 / 112; 29.6 / 63; 30.6 / 236 |

So the pacer costs the default layout about 1.2 ms at the median, and is not what slows the 12 nodes. A fixed spacing would flood a disk that takes one write at a time, so the next thing to try is
to time each flush at the disk, apart from the threads on either side of it.

## Batched appends

No quorum waits for the second follower, so a busy leader can send it up to eight entries in one append, every 8 ms.

| | without | with |
|---|---|---|
| paired | 24.6 messages a checkout | 19.8, and 1% less CPU. At intervals of 3 ms, 23.9. |
| 12 nodes, together with coalesced wake-ups | 58.9 / 371*; 28.5 / 181 | 31.0 / 64.7*; 26.0 / 39.7 |
| the default layout, likewise | 12.1 / 15.1 | 12.2 / 18.2 |

We had expected 7 to 9% of the thread. That follower is also the hedge against a slow flush, which now came up to 8 ms later. The test of a stalled disk caught that, so only shards with three entries in 8 ms batched.
All simulations then passed. But once flushes overlapped, `a_full_home_lets_in_a_client_…` failed with batching: a request that should be refused got in. We have not found why, so the change is only in the patch.

## What else was not kept

| | |
|---|---|
| Writing a turn's chains before its appends, acknowledgements and ticks | We had modelled a quarter less waiting. 12 nodes gave medians of 31.6*, 32.5, 24.8, 23.3 and 19.6 with it, and 31.0*, 23.3, 26.0, 22.1 and 19.5 without. The second round of writes costs what the first gains. 24 nodes gave 25.9 for 29.2, once. |
| A second thread on 12 nodes, against 19.6 / 28.0 and 21.0 / 29.6 | With the leaders: 22.5 / 41.4, or 18.6 / 39.4* polling. With the followers: 22.7 / 65.4, or 25.7 / 40.5*. With the homes: 25.0 / 55.4*, or 26.4 / 56.2*. The host runs out of cores. |
| Pinning each of 24 nodes' threads to one core | 22.7 / 187 for 29.2 / 146, and 18.8 / 29.9 with polling and two smaller changes. It helps only nodes that share a host, and two clusters there would pick the same cores. |
| Five or six shard threads on nine cores | Six carried 55,000 a second with none refused (60 / 135). But five already had a p99 of 16.7 to 17.7 at 30,000. |
| Fat LTO and one codegen unit | Paired, 6% less on the main thread, and about as much on the others. The build took 351 s in place of 83. `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` gives it. |
| Optimising for size, in case the misses were of code | Paired, 5% more. |
| Prefetching a replica, and its leader, when it is first touched in a turn | Paired, nothing; 3% more. |
| `SCHED_IDLE` for the store and for applying | With the allocator's cache, 23.2 / 31.2 and 21.4 / 32.7 for 32.5 / 156 and 23.3 / 35.9. But a shard thread can wait for a lock that a starved thread holds. |
| At most 0.7 ms between flushes, for 1.5 | 21.9 / 33.8, within the noise. |

A first round of eighteen runs, with pinning and scheduling policies, lost up to 77 s a run to the physical host, and showed nothing.

## What was not built

- **HTTP and outside calls on the main thread.** An earlier trial took 24 nodes from 116 ms to 35 that way, which polling now gives too. A route that blocks must not stop Raft, so another thread would have to take the shards over. Workflows' futures are not `Send`.
- **Shard threads that come and go,** for the same reason. So a light node on a large host is as wasteful as before: at 1,000 a second a checkout takes 4.2 to 4.7 ms of CPU, and 2.0 with `--threads 1`.
  A run's execution is only a cache, so a thread could drop them all, move, and replay them. That is where we would begin.
- **Ten hops in place of twelve.** One needs clients that know the layout, and the other an intent that is logged before its step arrives.
- **One frame for all of a peer's appends.** They already share a write, and framing is about 2% of the thread. The cost is in visiting each replica, which only one Raft log for a copyset would remove.
- **Fewer ticks for idle replicas.** A node with 100 of them still wakes 340 times a second.

The batching of appends to the second follower is kept as [a patch of its own](batched-appends.patch).
