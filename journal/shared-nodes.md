# One node for each machine

**Problem.** With a process for each service instance, 400 instances at 30,000 checkouts a second collapsed a 32-core
host (`many-instances.md`): each flushed, replicated and woke alone. That side of the trade-off is `7177834`.

**Choice.** A node belongs to a machine. It has one log, one link to each peer, one ingress, and the replicas of any
services, on one or more threads. The grid, the trunks and the write budget went, and nothing had to be set in their place.
`copysets.md` has the placement, `replication-cost.md` what was done to Raft's path, and `shared-faults.md` the new
ways to fail.

Figures are p50 / p99 to the gateway in ms, and CPU ms a checkout, from runs of 10 s on a 32-core AMD virtual machine with
the cluster on 27 cores. Most are single runs, and two quiet runs of one build differ by 1 ms at p99. Runs that lost more
than half a core to the physical host are left out, except that the allocators' CPU figures include one.

## Which thread does what

400 instances on 12 machines, at 30,000 a second. A node has two and a quarter cores.

| | p50 / p99 | CPU |
|---|--:|--:|
| one thread for links and shards | 23.0 / 65.4 | 0.57 |
| two, shards dealt evenly | 16.6 / 26.4 | 0.76 |
| two: links and leaders, followers | 16.0 / 21.0 | 0.70 |
| two: links and followers, leaders | 17.5 / 27.9 | 0.74 |
| three: links, leaders, followers | 24.4 / 39.3 | 0.75 |
| **one, with a cheaper Raft path and followers' entries applied elsewhere** | 13.5 / 17.1 | 0.60 |
| the same, once steps stopped copying records | 12.8 to 13.3 / 15.8 to 16.8 | 0.59 |
| the same, with a thread that makes the writes (`eb79e79`) | 15.2 / 20.7 | 0.65 |

Handing work to a thread that sleeps costs the sender an interrupt, and the work a wait, which we put at 20 to 30 µs from the threads' time in run queues.
So only work that nobody waits for, and that comes in batches, gains by it: a follower's entries go 50 ms' worth at a time.

The default layout has three machines, so a node has nine cores.

| threads | p50 / p99 | CPU |
|---|--:|--:|
| two, both with shards | 13.4 / 18.7 | 0.34 |
| six, all with shards (the first build) | 16.2 / 24.9 | 0.48 |
| one for the links, two for shards | 10.3 / 13.3 to 13.7 | 0.45 |
| the same, never spinning | 11.0 / 13.9 | 0.41 |
| **one for the links, three for shards** | 10.3 / 12.7 to 13.4 | 0.55 |
| one for the links, four for shards | 10.3 / 13.6 | 0.64 |

Every message passes the links' thread twice, so it must not also run shards. Two threads for shards would do at 30,000 a second
for less CPU. We took three, because a dead machine's leaders, or a workflow that awaits each step, need the room.

## Where the time goes

Each checkout was stamped at seven points, in a build made for that. Means, for the middle tenth and for those near p99:

| | client to ingress | to the workflow | eight steps | flush and barrier | to the calling thread | to the gateway |
|---|--:|--:|--:|--:|--:|--:|
| 12 machines, middle | 0.33 | 0.54 | 2.43 | 9.72 | 0.15 | 0.15 |
| 12 machines, near p99 | 0.90 | 0.82 | 3.69 | 10.19 | 0.68 | 0.35 |
| default, middle | 0.27 | 0.09 | 0.66 | 9.01 | 0.08 | 0.16 |
| default, near p99 | 1.16 | 0.13 | 0.96 | 9.11 | 0.93 | 0.39 |

On 12 machines a hop takes 0.3 ms, which is a turn and a half of a thread that never rests. A third of that thread's time is
in the kernel, for ten writes a checkout. The rest has no peak left in its profile, and behaves like cache misses: it
is spread over a hundred replicas that are each touched once a millisecond. At 25,000 a second the same build has 11.9 / 14.4.

In the default layout the tail is not in the protocol. Now and then a thread for HTTP starts about 3 ms late, which looks like
waiting for the scheduler's tick behind a busy thread. Yielding while spinning, and asking for short slices, took the p99
from 13.25 to between 12.7 and 13.1.

## Wrong guesses

All on 12 machines.

- **The allocator.** It was 10% of the profile. jemalloc, glibc's, and a last-in-first-out cache in front of mimalloc
  all gave 0.55 to 0.57 ms. The samples were cache misses that something else then took.
- **The compiler.** Whole-program optimisation: 13.3 / 17.1 against 13.5 / 17.1, for a build three times as long.
- **The hot flight.** Even traffic was no faster, in one run on a host where the usual traffic had a p50 of 15 too.
- **Pinning** each node's thread to a core: 13.1 / 16.5. A probe had shown the HTTP threads stalling, but it measured tokio's
  coarse timer, and showed the same with the threads pinned apart.
- **Fewer writes.** Holding notices for 0.3 ms saved one write in ten (13.2 / 16.9), and half as many flushes saved
  five messages in 45 (13.3 / 16.5). Each added as much waiting as it saved.

Against `7177834`, in turn and on the same traffic, the default layout went from 10.9 / 17.0 to 10.3 / 12.6, and from 6.8 to 2.5 GB
([performance-shared-nodes](performance-shared-nodes.md)). On real machines the old shape is still ahead in throughput (`real-machines.md`).

## Not tried

One Raft log for all shards that share their three nodes. Of a checkout's 45 messages, we reckon that 25 to 30 are appends and
acknowledgements of entries that hold a single action. That is where we would look next for the missing fifth of a thread.
