# Holding the peak in the default layout

**Problem.** Three nodes at 30,000 checkouts a second had a p50 of 13 ms to the gateway and a p99 of 16.4 to 17.5, and 18 to 23 in the minutes of a long run. The goal is under 15 in every minute.
**It was not reached.** The median fell by about 1 ms, and the best short run had a p99 of 14.8.

## How it was measured

    tools/scripts/measure-host --load '--answers-only --warm-up 2 --seconds 6'

Figures are p50 / p99 in milliseconds, from single runs on a 32-core virtual machine, and every answer was right. A p99 follows the time that the physical host takes, which is given in brackets, in seconds.
[The trials' patch](holding-the-peak.patch) has the switches, and the code of what was not kept. A script outside it set the threads' cores and scheduling classes.

## Where the time went

With the pacer mended and nothing else for latency, in the two quietest runs:

| stage | p50 | p99 |
|---|--:|--:|
| the hops from the home to `payment` | 1.2; 1.7 | 3.9; 3.0 |
| from the last step until the leaders' disks have it all | 9.3; 9.3 | 10.2; 10.1 |
| a follower's acknowledgement | 0.2; 0.2 | 0.9; 1.2 |
| notices, until the barrier opens | 0.1; 0.0 | 0.6; 0.9 |
| by difference: the generator, the ingress, the way to the home, and the call | 1.1; 0.8 | |
| all | 11.9; 12.0 | 17.1; 14.9 |

Of the flush's 1.3 ms beyond the disk, 0.4 was the thread that compressed and wrote it: 200 µs running, and 185 waiting for a core. We reckon that the rest is waiting for a flush to start. Sixteen in flight are 0.53 ms apart,
an entry is sealed half of that after its action, and it then just misses a flush.

| a node's threads | busy, of one core | µs for a checkout |
|---|--:|--:|
| four shard threads, without their polling | 58 to 91% each | about 280 |
| the main thread, which has the links | 86 to 91% | 88 |
| two for HTTP | 50% and 32% | 82 |
| outside calls | 47% | 47 |
| the WAL's writers | 40% | 40 |
| followers applying | 27% | 27 |
| checkpoints; merges while they last | 14%; 45% | |

**So the tail is queueing at shard threads.** The host is full at about 52,000 a second. The same thread was 71% busy in one second and 91% a few seconds later, under the same load.
We guess that the virtual cores are hardware threads that share real cores, so that any work on the host slows the rest. That would explain why every change that used more cores lost.

## What was kept

| change | without | with |
|---|---|---|
| The pacer takes the least delay of several flushes, and not their mean. | 12.9 / 20.0 (0.6) | 12.3 / 17.6 (1.1) |
| A busy node does not compress its WAL unless its disk queues, and so writes it through io_uring. | 14.8 / 31.5, [in turns](#variants-in-turns) | 13.2 / 27.6, and 0.03 ms less CPU |
| A polling thread pauses between looks, and yields every 50 µs. At 42,000 a second, in turns: | 23.1 / 60 | 22.5 / 69 |
| A checkpoint is due at 16,000 rows, for 40,000. Memory of three nodes after 8 s: | 2.71 to 2.84 GB | 2.20 GB |
| Undecided actions lie end to end, and cold ones are prefetched in batches. Share of an overloaded node's samples in settling on leaders, and on followers, with [later settling](#what-was-not-kept) too: | 6.9%; 10.8% | 4.9%; 7.9% |
| Values' brackets and field names are written directly. Share of the samples in writing steps' inputs and outputs: | 2.0% | 1.5% |
| Seniority is gone. Answered a second, of 60,000 offered, with the changes above to CPU: | not measured | 51,000 |

The pause is within the noise there. We kept it because the scheduler had 8% of a saturated shard thread's samples, and two runs that seldom or never yielded had medians of 11.9 where the others had 12.0 to 12.3.

These were not timed by themselves: running few merges at once, prefetching rows for a checkpoint, fetching all runs' filter lines together, and a smaller future for the gateway's call.

**The pacer.** Timing each flush at the disk would not have been enough, since a real disk's jitter would still count as queueing. In the unit tests' model, the least of six lowers the mean wait on a disk with 1 ms of jitter from 9.13 to 8.78 ms.
It reacts later, so the wait at a limit of 1,000 writes a second rises from 9.8 to 10.3 ms. The least of eight, which the run above had, gave 11.4.

**Compression is a real trade.** Without it a checkout logs 11 KB in three copies where it logged 4, so a node writes about 110 MB a second at the peak. A volume that cannot take that makes flushes queue, which turns compression on again
for a second, and for twice as long whenever the queue comes straight back. That was tested only in a model, and on no volume with such a limit. Compressing each entry once, at its leader, would cost a third as much,
but on the shard threads, and an entry of a few actions shrinks only by half.

## Variants in turns

One run's p99 says more about the host than about the build. So a trial build switched between variants every 400 ms, by the wall clock, and the generator sorted its checkouts by variant.
The one run of 76 s lost 49 s to the physical host, so all its figures are high. The last column is the median of the windows' p99.

| | p50 | p90 | p99 | a window's p99 |
|---|--:|--:|--:|--:|
| no change | 14.8 | 21.2 | 31.5 | 25.5 |
| **no compression, and every flush through io_uring** | 13.2 | 16.5 | 27.6 | 17.8 |
| a thread only compresses, and hands the flush back for io_uring | 14.4 | 21.7 | 39.6 | 22.0 |
| pauses while polling | 14.8 | 30.2 | 47.4 | 21.7 |
| the store and applying in `SCHED_IDLE` | 14.2 | 18.4 | 25.0 | 19.7 |
| those in `SCHED_BATCH`, and short slices for the writers | 15.1 | 22.8 | 33.7 | 30.5 |
| those on three cores of their own | 13.8 | 21.1 | 94.5 | 20.8 |
| turns of 60 µs, for 2 ms | 15.3 | 27.9 | 55.0 | 30.3 |
| Raft's messages get a turn of their own, before any work | 15.3 | 21.9 | 33.7 | 27.0 |
| two seals for each flush | 15.4 | 21.2 | 31.7 | 24.3 |
| the threads for HTTP and calls poll | 17.3 | 30.1 | 47.0 | 34.3 |

## What was not kept

| | |
|---|---|
| `SCHED_IDLE` for background threads | It also gave the best single run then, 12.0 / 14.9 (0.2). But a shard thread can wait for a lock that the applying thread holds, and on a crowded host that thread would get a 300th of a core. |
| A core for each polling thread | 12.7 / 29.0 (0.7). |
| Six shard threads | 13.9 / 24.0 (0.2). Of 60,000 offered, 48,600 were answered, for 51,500. |
| Six shards each for `cart`, `loyalty`, `seat-hold` and `pricing` | 12.6 / 58 (0.1). |
| Settling 250 ms later on a busy node, so that steps need no dedup record even in an overload | 51,500 answered for 50,900, and a quarter less applying. But a parked request has everything settled first, which then took up to 6 ms. |
| The program's code on huge pages | Nothing, in four pairs of small clusters. |
| A checked-in profile, so that a plain build is profile-guided | Not built. It would fit one compiler and one lock file, and go stale with every commit. |

## Against the start

All that was kept, in turns with `cf01327a`. The new build also has workflows' histories, which add work, and batched Raft messages, which save some. No run was quiet.

| | p50 / p99 | CPU ms | memory, GB |
|---|---|--:|--:|
| `cf01327a` | 13.3 / 21.1 (4.4); 14.2 / 28.0 (6.3); 12.9 / 78.5 (2.5) | 0.68 to 0.71 | 2.7 to 2.9 |
| new | 12.3 / 18.6 (1.6); 13.1 / 28.9 (6.7); 12.0 / 14.8 (0.7); 12.1 / 16.1 (0.6) | 0.66 to 0.67 | 1.8 to 2.1 |
| new, with six homes [on two threads of their own](homes-apart.patch) in each node | 12.4 / 25.7 (4.3); 11.8 / 35.2 (2.4); 11.7 / 42.5 (7.1) | 0.66 to 0.67 | 1.8 |

Six homes had the lower medians although more was stolen, and the worse tails. We kept twelve, but they deserve a quiet trial.

In the best run, the hops took 1.6 / 2.5, the flush 8.9 / 9.4, the acknowledgement 0.4 / 1.1 and the barrier 0.1 / 0.5.

Higher rates lost 9 to 22 s a run, and so show little. At 40,000 a second 4% were refused. Bursts had a p99 of 1,627. Of 150,000 offered, 27,000 were answered, and a third got no answer.
An earlier, quiet run answered 57,500 and left none unanswered, and another answered 33,000 and left 14%. Both runs that lost requests had a generator over 150 ms behind, and a node's memory warmer at over a third of a core. We did not trace it further.

## Ten minutes

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p50 | 12.5 | 14.9 | 45.5 | 13.9 | 14.6 | 18.8 | 26.8 | 16.2 | 16.3 | 15.9 |
| p99 | 22 | 386 | 1,221 | 476 | 111 | 57 | 125 | 310 | 402 | 64 |
| refused | 0 | 948 | 13,466 | 6,115 | 0 | 0 | 0 | 0 | 3,224 | 0 |
| memory, GB | 2.3 | 3.4 | 3.7 | 3.9 | 3.9 | 3.9 | 4.0 | 4.2 | 4.3 | 4.3 |
| stolen, s | 16 | 79 | 121 | 25 | 28 | 13 | 27 | 12 | 8 | 9 |

The host spoilt the tails, and its stalls raised the memory, which a node keeps. But the median was 16 even in the quietest minutes, so something grows with the store.

That build's merges rested twice as long as they worked. With an 8 ms sync for each 256 KB, and their waits for a core, we reckon that they could use 35% of a core, where they need about 45%. They did use 35% at the end.
So runs probably piled up until each merge was hurried, at 40 in a tier, and every start and payment asked all their filters. **We took the rests out, and have not run it again.** We did not count the runs.

Two other suspects remain. More frequent checkpoints bring the second tier's merges forward, to about the seventh minute. And compression was on for part of the run, since a main thread that is always late looks like a disk that queues.

[Merges and the tail](merges-and-the-tail.md) has the later runs, in which the second tier's merges were the cause.

## Wrong guesses

- We made merges rest without having seen them lift the tail, and sized the rests without their syncs.
- We expected the tail to be stalls: checkpoints, page faults, cold reads. Timing each of them found under ten a second on a node of over half a millisecond, and few over one.
- We expected short turns to let acknowledgements through sooner. They cost more in wake-ups and cold caches than they save.
- We expected our own writer to more than halve the cost of writing JSON. It took a quarter off.
