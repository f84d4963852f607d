# Eighty machines, with shared shards and chains logged once

**The question.** One host cannot show what a real network and starved processors do to the new data path. At 30,000 checkouts a second on 80 machines:

1. How far is the median from 8 ms and a bare relay's eleven hops, in turn with `499d1cdc`? The goal is twice that.
2. How often do leaders change with no fault? The goal is 5 times a minute.
3. Does logging once pay, where a hop takes milliseconds?
4. What is the highest rate with even keys, and what gives way?
5. Do the books balance across eight generators?

The target names 80 machines, and the first two answers depend on their number, so no smaller cluster will do. The layout is that of [the first table](full-size.md).

**The median is 2.3 to 2.5 times the limit, and 1.8 to 2.3 with chains logged once, where `499d1cdc` has 2.6 to 4.1. No goal is met in all three runs.**

## Method

The builds are `18fc8542` and `499d1cdc`, both plain release builds, under the newer one's generator. So later changes of 0.2.0 are not in these figures.
72 virtual machines had four cores, and the eight with a generator and a gateway had eight. They had TLS, and real disks with 8 ms added to each flush. The 400 instances shared 160 shards, which is the default for four cores.

All traffic passes through tunnels that use the machines' cores, and the processors differ. Each run had a fresh cluster, 6 s of warm-up and 30 s of the usual traffic, and the three kinds took turns.
The *limit* is 8 ms and the median of the relay's eleven hops, timed beside the idle cluster just before the run. [The manual](../docs/reference/scaling.md#repeating-it) has the commands.

## At 30,000 a second

| every run, in order; ms to the gateway | `499d1cdc` | flushing eagerly | logged once | goal |
|---|---|---|---|--:|
| the limit | 24.1; 25.7; 26.4 | 25.5; 26.7; 24.7 | 23.0; 24.9; 24.0 | |
| the relay's hops during the run, and 8 ms | 42; 37; 50 | 40; 38; 37 | 33; 34; 38 | |
| p50 | 78; 66; 108 | 65; 62; 61 | **43; 45; 56** | |
| p50 over the limit | 3.2; 2.6; 4.1 | 2.5; 2.3; 2.5 | **1.9; 1.8; 2.3** | 2 |
| p90 | 257; 226; 373 | 465; 139; 119 | 95; 362; 143 | |
| p99 | 2,585; 1,538; refused | refused; 426; 211 | 393; refused; 642 | |
| refused, in % | 0.9; 0.2; 2.7 | 1.4; 0; 0 | 0; 4.6; 0 | |
| changes of leader, counted once for each instance | 79; 89; 96 | 19; 38; 10 | 44; 41; 39 | 5 a minute |
| CPU a checkout, in ms | 2.39; 2.40; 2.39 | 2.03; 2.03; 2.03 | 1.76; 1.80; 1.74 | |
| writes a checkout | 22 | 22 | 15 | |
| KB sent a checkout | 11.9 | 10.6 | 25.3 | |

Every answer was right, and no checkout was rewound. The books of the last run that logged once were read, in about 25 s, and they balance.

| phases of the second runs: half; 99% | `499d1cdc` | eagerly | logged once |
|---|---|---|---|
| the hops | 23; 197 | 26; 93 | 20; 89 |
| the flush | 10.0; 21 | 10.2; 21 | 11.1; 26 |
| replication | 1.7; 20 | 2.7; 25 | 0.0; 14 |
| the barrier | 0.1; 18 | 0.4; 27 | 0; 0 |

| cores of four, on the median machine without a generator | `499d1cdc` | eagerly | logged once | that, with `--threads 1` | 240,000 a second |
|---|--:|--:|--:|--:|--:|
| the node, computing | 0.48 | 0.37 | 0.33 | 0.30 | 0.72 |
| the node, in the kernel | 0.39 | 0.38 | 0.31 | 0.23 | 0.38 |
| all else, which is nearly all the tunnels | 1.20 | 1.15 | 0.97 | 0.98 | 1.66 |
| taken by the host | 0.30 | 0.34 | 0.32 | 0.30 | 0.23 |
| idle | 1.52 | 1.55 | 1.85 | 2.02 | 0.87 |
| *the node's threads, waiting for a core* | 1.16 | 1.09 | 0.68 | 0.30 | 2.55 |
| *the disk's busy share* | 0.23 | 0.23 | 0.15 | 0.18 | 0.14 |

- **The network alone forbids 15 ms here.** The idle relay's hops take 15 to 19 ms, and our packets nearly double that. The median is 1.3 to 1.6 times what the relay takes during the run.
- **Logging once pays:** a third fewer writes, and a median that is 5 to 21 ms shorter. It sends 2.4 times the bytes, which this network does not mind.
- **The last are last behind a starved generator's machine.** In each of the five runs with refusals, most came from the one whose host took the most: 147 to 163 of its 240 core-seconds. That machine is a client, a gateway and a node, so we cannot say which of them was late.
- **Leaders still move without a fault, but only on those eight machines.** We have all the logs of three runs, with 21 to 32 changes of a shard's leader under load. No other machine gave up a lead.
  The eight share their replicas among themselves, and are starved by turns, so a lead that is handed over soon moves again.
- **A light node does better with one thread.** In one run, `--threads 1` took 1.45 ms of CPU and 15 context switches a checkout, against 1.76 and 28. Its p50 was 47, and its p99 528.
- `init-cluster` takes the number of shards from the cores of the machine where it runs. On a workstation of 32 cores it chose 15 for each node, and we made the files again on four.

## The highest rate

Single runs of 8 s, with even keys, a generator on every machine, and each checkout sent to its home's ingress. *Answered* is what was offered and not refused, so it includes what queued for up to a few seconds.

| | instances | offered a second | answered | the median generator's p50 | CPU a checkout, µs |
|---|--:|--:|--:|--:|--:|
| `499d1cdc` | 400 | 240,000 | 129,000 | refused | 870 |
| now | 400 | 240,000 | 219,000 | 307 | 400 |
| now | 800 | 480,000 | **279,000** | 718 | 365 |

That is 1.7 times the old build with the same settings, and 2.2 times at best. The goal was four times. The old build was not tried with 800 instances, and the highest rate with no refusals was not sought.

**The machines' cores give way, and most go to the network.** At 240,000 a second the tunnels take 1.66 cores of four and the node 1.10, and its threads wait for a core more than twice as long as they run. 52 of the 80 generators had under 1% refused.
