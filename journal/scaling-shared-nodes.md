# Scaling, with one node for each machine

Each run on real machines after [nodes were shared](shared-nodes.md), with its build and its target. [docs/reference/scaling.md](../docs/reference/scaling.md) has the present figures, and the commands.

A machine has one node, which leads and follows shards of any service. An *instance* is a shard with its leader, so Skylark's ten
services at 40 shards each make 400. They carry 30,000 checkouts a second on 80 real machines, with every answer right.
**The targets for latency, cost and throughput there are all missed,** and the highest throughput is lower than it was with
[a process for each instance](scaling-by-process.md).

For 400 instances on one host, see [the runs on one host](performance-shared-nodes.md) and [the journal](shared-nodes.md).

## Real machines

Virtual machines of 8 cores, with TLS, real disks, the 8 ms delay and the default settings. The build is `e872a2e` unless another is named.
Their traffic went through tunnels that use the machines' own cores, and they shared hosts that took a varying part of their time, so **speeds
vary between runs**. Times are in milliseconds, to the gateway.

The *floor* is the 8 ms plus `skylark relay`, timed during the run over eleven hops. It and the round trip are the median
over the generators. Each generator is its own gateway, so no time spans two clocks.

### 30,000 a second on 80 machines

The default traffic from eight generators, for 20 s (the first run for 30). Every answer and the books were checked.

| build | refused | round trip, p50 / p99 | floor | to the gateway | ratio | CPU | messages | writes | new leaders |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `3d6e2a7` | 0 | 3.4 / 14.0 | 26.5 / 51.5 | 37.8 / 83.4 | 1.43 / 1.62 | 3.11 | 40 | 25 | 10 |
| the same cluster again | **1.7%** | 3.2 / 11.9 | 25.5 / 43.6 | 34.9 / missed | 1.37 | 3.20 | 41 | 25 | 0 |
| `e872a2e` | 0 | 3.9 / 15.6 | 28.2 / 58.0 | 38.1 / 77.0 | 1.35 / 1.33 | 3.01 | 40 | 24 | 18 |
| `e872a2e` | 0 | 3.8 / 15.7 | 30.4 / 62.6 | 41.8 / 93.1 | 1.37 / 1.49 | 2.93 | 39 | 23 | 30 |
| *target* | | | | | 1.2 at p50 | 1.4 | 20 | | |
| *a process for each instance* | 0 | 4.4 / 20.0 | 35.8 / 74.3 | 41.4 / 102.7 | 1.16 / 1.38 | 2.8 | 36 | 34 | 0 |

The last row had `--flush-depth 4` and gentler traffic, whose clients go straight to their workflow's shard.

- **The p50 is 4 to 5 ms over its target.** The wait is about as it was, and the floor is lower. Inside the cluster, the hops took 14 to 18 ms, the flush
  10.6 with its real sync, and replication 2. A client that uses any ingress adds a hop that the floor does not have. On ten machines, gentle traffic
  took the ratio from 1.28 to 1.21.
- **CPU and messages are twice their targets.** A machine sees 375 checkouts a second, so nearly every action has an entry to itself, and a checkout wakes
  threads 30 times. At that load on ten machines, [one thread that never spun](real-machines.md#a-lightly-loaded-node-has-too-many-threads) took 1.6 ms in place of 3.0, and was no slower.
- **Leaders moved with no fault of ours,** in three runs of four. Nothing was rewound or left unresolved by it.
- In the second run, checkouts were refused throughout, most of them bound for the hot shard. We have not found why.

Eleven hops are five and a half round trips, and one host leaves about 4 ms to spare. By that sum, **15 ms holds only up to a round trip of about 0.7 ms.**

### Throughput

Thousands answered a second, in single runs of 8 s, with `--gentle` and a generator for each checkout shard. Answers were checked, but the books
were not read. Ten machines have 5 shards a service, and their figure is the mean of eight clusters, side by side on the same 80.

| traffic | machines | offered | answered | in step with machines | with a process for each instance |
|---|--:|--:|--:|--:|--:|
| even | 10 | 50 | 48 (41 to 50) | | 91 |
| | 10 | 70 | 36 (8 to 57)\* | | |
| | 80 | 240 | 162 | **0.42** | 191, or 612 to 721 with trunks and a write budget |
| | 80 | 400 | 140\* | | |
| popular hotels and cars | 80 | 240 | 104\* | | 281, with those settings |

\* Scaled up from the reports of four generators in five, or nine in ten. The others' were lost.

The target is 0.8. The ratio was 0.26, but it rose only because ten machines now do half as much. **Past the limit, more load gets less done.**
Two of the eight clusters that were offered 70,000 changed leaders over 70 times, and left 214 and 1,498 payments unresolved. One of those offered 50,000 left 114.
On 80, the worst served generator got 2% of what the best did. [The journal](real-machines.md#overload) has three causes: a workflow's shard fills its one
thread, admission aimed at a delay that suited one host, and a busy machine was taken for an unwell one.

**Since then** admission has been replaced, and 80 machines have not been tried again. Ten machines, with 400 instances and even traffic, on hosts whose speed varied by a fifth from hour to hour:

| | build | answered a second | p99 of the admitted, ms | `7177834` in turn, with 50 instances |
|---|---|---|---|---|
| 150,000 offered | `30031e1` | 104,000; 109,000; 107,000 | **742; 709; 780** | 93,000; 95,000; 97,000, at 270 to 623 ms |
| | `7414cd7` | 104,000; 94,000 | **681; 670** | 82,000; 92,000, at 313 to 369 ms |
| 160,000 for 30 s, with retries | `30031e1` | about 87,000 | **1,043** | |
| 320,000 for 30 s, without | `30031e1` | about 100,000, and the usual p99 2 s after | **651** | |

The targets are 80,000 and 500 ms. None of those runs moved a leader, rolled anything back or left a payment unresolved. The one with retries got **81 to 87%** of what the same machines did before and after it, against a target of 85%, and 32,559 clients were still unanswered when it ended.

**Near the limit, a cluster that seems to have room still refuses.** `7414cd7` ran at 75,000 a second for two minutes, from cold and with bursts. 0.5% did not get in at their first attempt, all in the first 9 s and the last 8,
and a machine that was losing a fifth of its time to its host handed its shards over and took them back. At 85,000, `30031e1` had 5% refused on slower hosts, and `a348d3e` none in two runs of 30 s on faster ones.
After a power cut to all ten at 80,000 a second, `a348d3e` worked off the backlog at up to 120,000, but **was still refusing some 50 s after the restart**.
A machine was then lost, and the other nine answered 70,000 to 80,000 and **went on refusing** until the run ended. Those two faults left 1,963 payments unresolved. [The journal](admission.md) has what is still wrong.

### Faults

Ten machines, 40 shards a service, 20,000 a second for 48 s. Each fault lasts 12 s, and is to the machine that leads the hot shard, the coordinator and 39 others.
Clients use the other nine ingresses. Each ran twice, on different machines. **Every answer was right, and the books balanced.**

The p99 is of each tenth of a second, for the worse of two generators. It is to be back within 1.5 times the usual after 2 s.

| fault | usual p99 | from 2 s on: median | tenths over the limit | worst after the mending | refused | rewound | payments unresolved |
|---|--:|--:|--:|--:|--:|--:|--:|
| a disk of 20 operations a second | 52 | 55 | 0 of 100 | **over 4,000** | **1,610** | 0 | 0 |
| | 81 | **135** | **72 of 99** | 678 | 0 | 0 | 0 |
| 100 ms of delay | 57 | 56 | 0 of 99 | 176 | 0 | 0 | 0 |
| | 88 | 90 | 15 of 98 | 215 | 0 | 0 | 0 |
| it is heard, and hears nothing | 54 | 50 | 0 of 100 | 435 | 0 | 0 | 30 |
| | 58 | 52 | 0 of 100 | 254 | 0 | 1 | 30 |
| a power cut | 70 | 59 | 3 of 98 | 436 | 0 | 15 | 34 |
| | 104 | 81 | 0 of 100 | 228 | 0 | 3 | 26 |

The delay, the cut and the power cut meet the limit by the median. The second run of the delay had 18 tenths of 80 over it before the fault.
**The slow disk misses it in both runs:** once while it was slow, and once [for 12 s after it was mended](real-machines.md#a-mended-disk-cost-more-than-the-slow-one).
A machine's return is always noticed, for some tenths of a second.

[The journal](copysets.md) has a machine lost for good at 30,000 a second. Its replicas were rebuilt in 5 s. Rebuilding is now paced, and took 28 s at 50,000 a second.

A later run at 20,000 a second, just before `e313ef7`, had each fault twice, for 6 s. It met the limit by the median for the disk, the delay, a one-way cut, a power cut and one bad link.
Nobody was refused, and only a power cut left payments unresolved: 28. **5% of lost packets missed it,** with a p99 of 260 throughout. See [the journal](gray-failure.md#lost-packets-stall-one-link-at-a-time).
