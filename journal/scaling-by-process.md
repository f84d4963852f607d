# Scaling with a process for each instance

These are the figures of the builds up to `7177834`, before [nodes were shared](shared-nodes.md). The grid, trunks and the write
budget are gone, and the traffic was that of `load --gentle`. [docs/reference/scaling.md](../docs/reference/scaling.md) has the present figures.

400 instances ran on one host, and at 30,000 checkouts a second on [80 machines](#real-machines).

## Many instances on one host

    skylark bench instances coordinator storms --seconds 8 --warm-up 4      # about five minutes

Each instance is its own process, five to a named machine. These are single runs of 8 s or more on 32 cores, at
`96ce5d5`. Times are to the gateway, in milliseconds. A slower host does worse: on host C of
[performance.md](../docs/reference/performance.md), an earlier build's p99 was 17.0, 22.3 and 36.3.

| instances | 40 | 100 | 400 |
|---|--:|--:|--:|
| at 3,000 a second: p50 / p99 | 9.7 / 10.2 | 9.8 / 10.4 | 9.6 / 10.4 |
| CPU for a checkout, ms | 3.0 | 4.5 | 5.6 |
| messages for a checkout | 58 | 67 | 81 |
| bytes sent for a checkout, and of those its tags | 5,554, 166 | 5,778, 166 | 6,458, 182 |
| links of a node: the roles' mean, and the busiest role | 34, 45 | 64, 88 | 145, 293 |
| highest rate that held 15 ms, and its p99 | 9,000 (10.6) | 12,000 (13.2) | 6,000 (13.7) |
| the next rate tried | 12,000 (86.6) | 18,000 (15.8) | 9,000 (23.2) |
| the highest at `9293ab6` | 24,000 (14.7) | 12,000 (14.4) | 4,500 (12.1) |
| idle: cores for all nodes | 0.11 | 0.26 | 0.86 |
| idle: the largest node, MB | 21 | 22 | 26 |
| idle: a node's messages a second, and its links | 43, 10 | 44, 14 | 45, 11 |

With 40 instances, the run at 12,000 had a p50 of 10.1 and no refusal, but a hold-up of unknown cause, which ended the search. One more run at that rate had a p99 of 10.9. The curves are of `9293ab6`.

![The p99 against load, at each size](latency-against-size.svg)

A checkout costs ten times what it does in a small, busy cluster, because almost every action has a log entry and a round
of wake-ups to itself.

### The coordinator, and storms

All at 400 instances. The coordinator hears from each node twice a second, whatever the load.

| checkouts a second | the coordinator | its messages a second | its cores | p99 |
|--:|---|--:|--:|--:|
| 300 | | 1,700 | 0.02 | 10.4 |
| 3,000 | | 1,700 | 0.04 | 10.7 |
| 3,000 | all three nodes paused for 10 s | | | 11.0 |
| 3,000 | flooded with 6,400 requests a second, each answered through its log | | | 11.0 |

| at once | elections | replicas moved | a node's messages | all whole after |
|---|---|---|---|--:|
| 403 nodes start | one for each shard | 0 | 54 a second for 7 s, against 45 idle | 0.56 s |
| 403 are killed and restarted | one for each shard | 0 | 63 a second | 0.85 s |
| 10 machines are killed under load | 51, for 51 leaders lost | 151, for 151 lost | 1.22 times the usual | 7.7 s |

The ten machines shared no shard. Every shard had a leader again after 0.23 s, and 3 s of the 7.7 were `--replace-after-s`.

### Connections

Under load a leader talks to every shard of the next service and of payment, and payment hears from all. So a node links
directly to at most `direct_links` peers, and reaches the rest by way of one other node, on a square grid. With its row and
column, that bounds its links at the limit plus twice the square root of the number of nodes. Outside the bound are its
fellow replicas and, for a minute, any ingress that an operator has asked about every node.

| `--direct-links`, at 400 instances and 3,000 a second, just before `35a5b4d` | payment's links | the coordinator's | messages | CPU | p50 / p99 |
|---|--:|--:|--:|--:|--:|
| 512, the default | 293 | 402 | 80 | 5.8 | 9.6 / 10.4 |
| 128 | 149 | 173 | 91 | 6.1 | 9.8 / 10.7 |
| 0 | 33 | 40 | 108 | 6.6 | 10.1 / 11.2 |

Each relayed hop is one more trip over the network, so by default a cluster of this size relays nothing. At 4,000 instances
the default would allow about 640 links, where payment would otherwise have about 3,000.
[The journal](many-instances.md) has the reasons.

[`--trunks`](#when-packets-run-out) keeps links few without a second trip over the network. With it every role had 28 or 29 links at 400
instances, and the coordinator 11, for 0.8 ms of p50 and 16% of CPU.

## 4,000 instances, simulated

    cargo test --release -p skylark --test simulation scale -- --include-ignored --nocapture      # 11 minutes, 7 GB

The mean node's turns, messages and kilobytes in a second, in and out, at 7.5 checkouts a second for each instance. The
coordinator's three nodes are left out, and the simulator has no relays. The build is from shortly after `fa6be92`.

| instances | starting | idle | loaded | a machine lost |
|--:|--:|--:|--:|--:|
| 40 | 71, 116, 1.9 | 59, 84, 1.1 | 997, 1,159, 67 | 812, 1,014, 62 |
| 400 | 73, 117, 2.0 | 59, 84, 1.1 | 1,005, 1,190, 74 | 1,002, 1,237, 76 |
| 4,000 | 73, 117, 2.1 | 59, 84, 1.1 | 1,013, 1,256, 80 | 1,030, 1,407, 87 |

## Real machines

Virtual machines of 8 cores, five instances on each, with TLS, real disks, the 8 ms delay and `--flush-depth 4`. Their traffic
went through tunnels that use the machines' own cores, and they shared hosts that took up to 60% of their time, so **speeds
vary between runs**. These are single runs. Every answer and the books were checked, unless it says otherwise.

The main runs use the default settings, which give the lowest latency. *Shared packets* means `--trunks --write-budget 1200`,
which gives [the highest throughput](#throughput). No one setting meets both targets on 80 machines.

The *floor* is the 8 ms plus `skylark relay`, timed during the run over the eleven hops that a charge waits for. It and the
round trip are the median over the generators. Each generator is its own gateway, so no time spans two clocks.

| machines | build | a second | for | missed | round trip, p50 / p99 | floor | to the gateway | ratio | needless elections |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 | `9293ab6` | 3,750 | 30 s | 0 | 3.7 / 13.6 | 27.5 / 46.7 | 32.5 / 54.6 | 1.18 / 1.17 | 0 |
| 10 | `9293ab6` | 30,000 | 120 s | 0 | 6.7 / 20.5 | 42.1 / 67.4 | 47.2 / 78.8 | 1.12 / 1.17 | 0 |
| 80 | `985482e` | 30,000 | 120 s | 0 | 4.4 / 20.0 | 35.8 / 74.3 | 41.4 / 102.7 | 1.16 / 1.38 | 0 |
| 80, shared packets | `a7309b4` | 30,000 | 120 s | 0 | 3.1 / 16.3 | 30.3 / 64.5 | 45.4 / 103.5 | **1.50** / 1.60 | 0 |
| 80 | shortly after `abb012f` | 30,000 | 120 s | 0 | 3.1 / 18.5 | 31.2 / 70.8 | 40.2 / 119.2 | 1.29 / 1.68 | **4** |

On 80 with the defaults, the hops took 20.9 ms at p50, the flush 10.1 with its real sync, replication 4.7 and the barrier 0.4. A checkout cost
36 messages and 2.8 ms of CPU. The ratio meets its target of 1.3 at p50. **The p99 is seven times the 15 ms that one host holds,** and the floor's own is five times.
Shared packets add 4 ms at p50, and lower the floor by sparing the tunnels, so they miss the ratio.

Eleven hops are five and a half round trips, and one host leaves 4 ms to spare. By that sum, **15 ms holds up to a round trip
of about 0.7 ms,** and of 0.35 ms if a real sync adds 2 ms as it did here. Services that share a key are placed together, and
clients can go straight to a workflow's shard.

### Throughput

These are machines pushed until they refuse work, by a generator for each checkout shard. Every answer was checked, but the books
were not read. Figures are thousands of checkouts answered a second, and the target is to grow at least 0.8 times in step with machines.

Ten machines vary a lot, so the base is the mean of eight clusters of ten, run side by side on the same 80 machines.

| traffic | settings | build, and length | 10 machines | 20 | 40 | 80 | in step, at 80 |
|---|---|---|--:|--:|--:|--:|--:|
| even | shared packets | `a7309b4`, 12 s | 98 (84 to 108) | 159 | 338 | 721, 612 | 0.92, **0.78** |
| even | defaults | `985482e`, 4 s | 91 (78 to 98) | | | 191 | **0.26** |
| popular hotels and cars | shared packets | `a7309b4`, 12 s, and 8 s on 80 | 88 (75 to 100) | | | 281 | **0.40** |

![The highest throughput, against machines](throughput-against-machines.svg)

- **With shared packets and even traffic the target is about met:** 0.85 by the mean of two runs. At that limit a checkout takes 0.5 to 0.6 s.
  Offered 300,000 a second, the build before took 136 ms. The smaller clusters were the first machines of the 80, and the first ten alone answered 84.
- **With the defaults it is missed.** Among 40 shards of each service few messages share a packet, and the tunnels run out of packets.
  Two shards changed leader needlessly in that overload.
- **With popular items it is missed.** The most popular hotel has an eighth of that traffic, and one leader can take only so much. More machines
  do not help one key. Since those runs, a cluster refuses [only the checkouts that need such a shard](admission.md).
  That was measured on one host, and has not run on 80 machines.

### When packets run out

Two settings make messages share packets, and both are off by default.

- With `trunks`, all nodes of two machines share one link. Each node holds a few of its machine's trunks, and passes on the others' messages.
  Replication keeps its own links. A node that is paused or dead is gone around within 0.4 s.
- With `write_budget`, a node writes to other machines only so often, and what waits for one peer leaves together. Each hop may then
  wait for as long as it takes to write once to every peer, so use it with trunks: 100 a second for each trunk holds a message for 10 ms at most.

On 10 or 20 machines they gain little, as packets are not yet the limit. On 80 they need each other, and a budget also lets chains take three times
as long before they count as late. These are runs of 4 s with even traffic, in thousands answered a second:

| | neither | trunks | trunks and a budget |
|---|--:|--:|--:|
| a chain is late after 0.2 s | 191 | | 466 |
| after 0.5 s | | 389 | 717 |

[The journal](packets.md) has the other runs.

### Faults

At 30,000 a second, for 115 s on 10 machines and 125 s on 80, with the builds of the first table. **Every promise held,** for 3.5, 3.7 and 3.8 million checkouts and for a
crowd of [chaos clients](../tools/drivers/README.md#chaos) beside them. The *stall* is how long a shard had no leader.

| fault | machines | stall | rewound | missed | payments unresolved |
|---|---|--:|--:|--:|--:|
| Power cut to the hot seat-hold machine, and 0.5 s later to a follower's; both back after 6 s | 10 | 5.3 to 6.4 s | 135 | 107,283 | 0 |
| | 80 | 8 to 9 s | 21 | 29,762 | 0 |
| | 80, shared packets | 8.1 s | 31 | 26,579 | 0 |
| A tenth of the machines cut off for 10 s | 10 | 0.4 to 0.7 s | 34 | 1,026 | 75 |
| | 80 | 0.3 to 1.4 s | 32 | 254 | 63 |
| | 80, shared packets | 0.3 to 0.8 s | 54 | 186 | 63 |
| One machine destroyed, and its replicas rebuilt after 30 s | 10 | 0.3 to 0.7 s | 0 | 4,181 | 318 |
| | 80 | 0.4 to 0.8 s | 0 | 547 | 22 |
| | 80, shared packets | 0.4 to 0.7 s | 0 | 383 | 17 |
| An empty one in its place, 55 s later (on 10, just before the load ended) | 10 | 0.05 s | 0 | 0 | 0 |
| | 80 | 0.05 s | 0 | 16 | 0 |
| | 80, shared packets | 0.04 s | 0 | 4 | 0 |

The first takes two of three replicas, so those shards stall until both are back. On 80, only shards that had lost their leader's machine held an election.
On 10, one shard with no fault of its own changed leader just as the cut was healed. The 16 misses fell in 11 s during which some replies took 4 s or more. That began
before the empty machine did, and another machine was losing 60% of its time to its host. [The journal](real-machines.md) has more.
