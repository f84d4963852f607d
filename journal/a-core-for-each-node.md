# A core for each node

At 30,000 checkouts a second on one host, the p99 to the gateway was 15 ms on 12 nodes and 23 to 25 on 24, and both were due at 12.

**A busy node among many now has one or two cores to itself, on which its threads take turns. Both rows gain, and both goals are still missed.** Nothing that was tried helped three nodes or 80.

The build before this work and the one after took turns, as plain release builds, with `where-time-goes.py`. The physical host took nothing. Every answer was right, and none was refused at 30,000 a second.

| every run, in order | before | after | goal |
|---|---|---|--:|
| 24 nodes: p50 | 15.6; 15.4; 15.4 | 12.1; 12.2; 11.1 | |
| p99 | 23.6; 22.8; 22.9 | **18.1; 16.9; 14.2** | 12 |
| CPU in µs, with polling | 806; 801; 795 | 855; 830; 837 | |
| 12 nodes: p50 | 12.5; 12.1; 12.1 | 11.1; 11.4; 10.6 | |
| p99 | 14.8; 14.6; 14.3 | **12.6; 15.3; 12.7** | 12 |
| CPU in µs, with polling | 585; 586; 583 | 826; 818; 826 | |
| 3 nodes: p50 / p99 | 10.9 / 13.1 | 10.8 / 12.9 | 11.5 |
| 4,000 in flight on 3 nodes: answered a second; p99 | 83,700; 44 | 82,600; 54 | 150,000 |
| on 12 nodes | 74,500; 60 | 77,000; 76 | |
| on 24 nodes | 66,800; 59 | 72,300; **136** | |

One run on 12 nodes had a worse p99 than the old build's, and the first on 24 had an election. Neither is explained. At saturation the tail is longer, probably since the busiest node can no longer borrow a core.

## How the options were timed

One cluster ran at a fixed rate on 27 quiet EPYC cores, and its variants took turns, a second each, for three or four rounds. [The patch](a-core-for-each-node.patch) has the switches and the script, and applies to `d896e48a`.
Each figure is the median, over quarters of a second, of the p50 and the p99. **That flatters the p99 of a whole run,** but one host's noise falls on all variants alike: the unchanged build read within 0.3 ms from run to run on 12 nodes.
A variant inherits the caches and the queue of the one before, and the first quarter of each second was dropped. Every answer was right. The books were not read.
A first series of whole runs was useless, since the physical host took 3 to 23% of the cores.

## Where the time went

**On 12 nodes the main threads were at 97% and never polled.** It was not the hot flight: all twelve were alike, and even keys gave 13.0 / 15.2 ms. Without link-time optimisation, a checkout took these µs of them:

| reading links | its inputs | the protocol's poll | flushes | writing links | all |
|--:|--:|--:|--:|--:|--:|
| 43 | 125 | 120 | 19 | 78 | 387 |

A turn lasted 390 µs, and a hop 1.45 turns. A thread whose steps take 60% of its time fills the rest with reads and writes, and its batches grow until they fit. A third of the cores stayed idle meanwhile.

**On 24 nodes the threads waited for cores half as long as they ran,** with a tenth of the cores idle. The kernel kept moving 72 busy threads among 27 cores.

No timer, tick or checkpoint explains the tails. On 12 nodes, 35 checkpoints and 27 ticks in 7 s took over 0.3 ms, and none over 0.8.

## 24 nodes

| p50 / p99 in ms | |
|---|---|
| as it was | 15.1 / 22.6, and 15.5 / 22.6 |
| no polling | 15.9 / 24.0 |
| that, under `SCHED_BATCH` | 14.8 / 22.9 |
| no polling, and the main thread has a fixed core | 13.7 / 18.7 |
| no polling, and HTTP and calls are on that core too | 14.1 / 18.4 |
| that, and the main thread polls | 13.3 / 16.4 |
| **that, and a woken thread waits until the main thread yields** | **11.6 / 15.0,** and 11.2 / 13.9 when the node did it itself |
| the same, but HTTP and calls lose their short slices | 11.8 / 15.3 to 21.4 |
| with short slices, and HTTP and calls may also use the spare cores | 11.2 / 14.7 |

This is the floor's shape, one lane that does everything in turn, but made of threads. So a route or a call that blocks still stops no shard.
A peer that polls needs no interrupt, and a hand-off to HTTP or calls is a switch on a warm core: those two fell from 193 µs a checkout to 142.

The run without short slices was the first on its host, whose memory was still cold. It began with seven elections and a p99 of hundreds of milliseconds, and we did not find out why.
All nodes' stores, followers and warming were then confined to three cores. They may now overflow to the others when they queue.

## 12 nodes

| p50 / p99 in ms | |
|---|---|
| as it was | 12.7 / 15.1, and 12.5 / 14.8 |
| fixed cores and polling, with HTTP and calls on a second core | 12.4 / 14.6 |
| a polling thread that makes the writes, placed by the kernel | 17.2 / 24.5 |
| the same on the second core, under `SCHED_BATCH`, with chains handed to it before the poll | 11.2 / 13.2 |
| a main thread without shards, and a second with all of them, placed by the kernel | 16.3 / 22.5 |
| that, and both always poll | 12.6 / 18.1 |
| **that, with a fixed core each, and HTTP and calls on the main thread's** | **11.2 / 12.8** |

The last needs no new kind of thread, since large nodes already have a main thread without shards. **Its price is the third row from the end:** a busy node that cannot keep its cores, as beside another busy program,
is slower with two threads than it was with one. `--threads 1` brings that back. A busy node also polls, so the host shows more CPU in use for the same load.

## Giving the cores back

All nodes of a host number themselves alike, so they need not agree on anything. A node takes its cores when its shard threads run or wait for over half of the time.
It gives them back when they are idle, or within half a second when they wait for anything but the node's own HTTP and calls, or for a call that spins. It then tries again after 1 to 64 s.

Hosts with fewer than eight nodes, or with three cores or more for each, were not timed, and are left as they were. So is a machine of two cores with one node, which may well gain too.

## Three nodes

A busy main thread used to leave flushes of over 32 KiB to the WAL's pool. Submitting them itself costs it 1 to 4 µs a checkout, and saves the pool 21 at 30,000 a second and 12 at saturation.
So that rule is gone. Those runs also had compression off. The latency and the highest rate did not change measurably.

Flushes 150 µs apart, in place of 500, cut the flush from 8.95 / 9.59 ms to 8.44 / 8.80. The hops and replication took it all back, for 11.2 / 13.3 against 10.9 / 12.9.
Four threads write to each of two sockets there, and a read takes the main thread 16 µs. We suspect the socket's lock, and did not test that.

## What gained nothing

| p50 / p99 in ms | 12 nodes, at 12.7 / 15.1 | 24 nodes, at 11.8 / 15.3 or so | 80 nodes, at 38.5 / 70 |
|---|---|---|---|
| Notices and responses wait 0.5 to 3 ms for another write. That saves 8 to 15% of the packets. | 12.7 / 15.0 | 11.9 / 15.3 | 42.7 / 76, with the next row |
| A call's answer wakes nobody, and responses cross to HTTP half as often. That saves 8 µs. | | 11.7 / 15.3 | |
| Chains are written before the protocol's poll. | 13.0 / 15.6 | 12.0 / 16.4 | |
| Calls' answers are worked off before the links are read. | 12.7 / 14.9 | 11.9 / 15.3 | |
| Flushes are closer together: 0.25 to 0.3 ms. | 13.1 / 15.5 | 12.4 / 17.4 | |
| They are further apart: 0.75, and 2 ms. | | 11.9 / 16.0 | 38.2 / 68 |
| Three nodes share a fixed core. | | | 34.0 / 74 |

We had expected fewer writes to shorten the hops. But a thread that is always busy spends whatever it saves on smaller batches, and a message that waits for a write is late by what the others gain.

## What stands in the way

- **12 and 24 nodes:** the p50 is 11.2 ms, of which the hops take 1.2 to 1.3 and the flush 8.6 to 8.9. A p99 of 12 needs turns of about half the length, and so cheaper steps.
- **80 nodes:** no core is idle. The main threads take 670 µs a checkout for about 15 writes. In one run without link-time optimisation, 3.7 of a checkout's 20 messages were neither work, notices nor entries.
  Pings and the probes of late links are most of those, and on a link that is seldom written each is a write of its own.
- **Saturation:** at 81,000 a second, 14% of the cores are idle, and the shard threads have 138 µs of a checkout. Responses that cross every 4 ms saved HTTP 4 µs, and gave no more answers that could be measured.
