# The main thread of a crowded node

With 400 shards on 12 nodes of one host, 30,000 checkouts a second should have a p99 under 15 ms. [The work itself fills each main thread](crowded-nodes.md), so we meant to cut a step from 10 µs to 4.
**Both goals were missed.** One change was kept, which saves about 2% of the CPU. The median is 21 to 31 ms, and the p99 34 to 93.

## Where the time goes

The virtual machines have no hardware counters, so these are timer samples, and we counted no instructions or allocations. The profile is of three nodes with 100 replicas each, at a quarter of the rate, on `e897bacf`.

| of a main thread's 392 µs for a checkout | µs |
|---|--:|
| steps, of which about 30 are JSON and its checks | 82 |
| the workflow, and its barriers | 68 |
| sockets, at 3.5 writes | 53 |
| Raft, and ticks | 50 |
| polling for work | 33 |
| settling | 21 |
| encoding and decoding messages and flushes | 18 |
| waking the threads of calls and HTTP | 16 |
| interrupts, writes to the WAL, and the rest | 51 |

No instruction outside the kernel has 1% of the samples. Five of the seven hottest are appends to a buffer that has left the cache. `memmove` has 5.6%, of which no caller has 0.2.

## What was tried

Figures are p50 / p99 in milliseconds to the gateway, from runs of 4 s on 12 nodes. They took turns on one 32-core machine, with one build and each change behind a switch. Every answer was right.
A star marks a run from which the physical host took over a second. [The patch](crowded-main-thread.patch), against `e897bacf`, has the switches and the script.

| | p50 / p99 | CPU ms |
|---|---|---|
| as it was | 43.4 / 339; 29.7 / 111; 25.5, and 1% refused | 0.713; 0.655; 0.657 |
| **A, kept:** the free ends of logs, held actions and changed rows are prefetched, and the WAL's buffer is reused | 23.1 / 37.6; 31.5 / 93.3; 20.6 / 34.1 | 0.644; 0.645; 0.639 |
| B: A, and the threads of calls and HTTP pause for 0.25 ms before they sleep, so that a job seldom has to wake them | 23.4 / 35.8; 41.9 / 151*; 23.7 / 212 | 0.668; 0.688; 0.672 |
| B, and notices wait 0.7 ms at most | 31.4 / 73.3; 30.0 / 67.6*; 23.5 / 77.4 | 0.679; 0.679; 0.665 |
| homes on a second thread, with A; with B | 24.8 / 55.2; 23.3 / 53.6 | 0.773; 0.796 |
| B, and the popular key's two services on a second thread | 27.3 / 44.7; 35.4 / 66.0* | 0.735; 0.732 |
| B, and the program's code in huge pages | 30.9 / 75.5 | 0.697 |
| B, and the heap in huge pages from the start | 22.8 / 54.7 | 0.665 |

The first figure was the machine's first run, and paid for fresh memory. Without it, A saves 2% of the CPU, and its gain in latency is within the spread. We did not time A's parts apart.
Two pairs of local profiles had the appends' share fall by a third and by a tenth, so most of those misses remain. We had expected them to go.

B halved the main thread's time in wake-ups in one local profile, and the other threads waited a quarter less for a core. But their timers cost 15 µs a checkout, and the latency was no better.

A second thread took 50 µs from the main one, and needed 195 itself. The main threads then waited 50 µs a checkout for a core, where they had waited 1. Every node had that thread. We did not build one that only the busiest node takes, since a shard cannot change threads while the node runs.

## Why none of it is enough

With A, the median node spends 73 to 75% of its time in the protocol, and the busiest 79 to 84%. Weighted by length, their turns last 0.8 to 0.9 ms and 1.4 to 2.9 ms.
A checkout waits for about eighteen turns, so even the median node is three times too slow. Relieving the node with the popular key would shorten the tail, and still miss the goal.

Short turns need about 100 µs less work for each checkout, and we found no single cost above 16 that could go. A [profile-guided build](cpu-profile.md#a-profile-guided-build) is the one known change near that size, and has still not run on 12 nodes.
