# Figures of earlier builds

The manual's pages on performance and scaling had these tables until they were cut down to the final build of 0.2.0. Each was the latest run of its kind, and none has been repeated since unless those pages say so.

## Workers, replicas and zones

**These rows are of a build from before 0.1.0,** as are the faults and the comparison below. `tools/scripts/measure-figures` makes them.

| | p50 | p99 of each run | goal |
|---|--:|--:|--:|
| the default layout, for ten minutes | 11.1 | 14.5; by minute, 14.0 to 14.8 | 11.5 in each minute |
| the baseline: `--no-speculation` | 84.3 | 93.0; 89.9; 88.8 | |
| five replicas | 15.1 | 21.5; 34.0 | 13 |
| three zones 1 ms apart | 15.1 | 17.8; 20.2 | 15 |
| Rust [workers](../docs/operating/workers.md), at 10,000 a second | 11.2 | 17.1; 16.0 | 15 |
| at 20,000 | 19.9 | 56.8; 49.2; 46.7 | 15 |
| Python and TypeScript workers, at 5,000 | 11.2 | 16.9; 19.3; 17.5 | 15 |
| at 6,000, all on one flight | 11.9 | 23.2; 84.6 | 15 |
| at 2,000, with a fraud step of 50 ms | 61.1 | 64.1; 65.7 | 66 |

[Python's values](worker-values.md) have been rebuilt since, and the workers' rows have not been timed again.
In the ten minutes, memory rose from 2.0 to 2.5 GB and had not levelled off.

## Where the time goes

In the default layout, a checkout's way to its charge takes 1.0 ms in hops, 9.0 in the flush, and 0.2 in replication and the barrier, at the median.

| miss | cause |
|---|---|
| 400 instances on 12 or 24 nodes | The hops take 1.2 to 1.8 ms, and 2.4 to 6 at the p99. Each node's cores are full, and on 24 nodes the kernel has 42% of the time. |
| 80 nodes on one host | They share 27 cores, and have little to batch. A thread waits for a core three times as long as it runs. |
| higher rates, overload and bursts | The CPU of a checkout, which is four to five times the floor's. A quarter of a second at 120,000 leaves 11,000 checkouts waiting. |
| five replicas; zones | Not profiled. Five nodes share the cores that three had, and each hop between zones adds 0.5 ms. |
| workers | A checkout makes [twelve round trips to workers](worker-speed.md). At 20,000 a second the host is full, and one flight's steps all share one thread. The tail at lower rates is not explained. |
| faults, below | Six nodes and the generator leave [no spare cores](failover-at-peak.md) to work off a backlog, and a node's return costs about as much as its death. |

A profile-guided build of earlier code took 15 to 18% less CPU. `tools/scripts/build-profiled` makes one, at `target/profiled/skylark`. No figure on this page is from one.

### Followers that only log

[`up --log-only-followers`](../docs/internals/node.md) takes less CPU where all of a node's cores are busy: 202 and 210 µs against 227 and 217, in two pairs of runs with 600 in flight on four cores. It does not help where only the shards' threads are. It cannot be combined with [`log_once`](../docs/internals/log-once.md), and has no effect if the cluster file sets that.
Each follower is sent about 40% more bytes, and a failover first applies up to two checkpoints' worth of log: 140 to 220 ms in place of 75 to 105, in [one run on a crowded host](cost-by-stage.md#followers-that-only-log).

## Faults

    tools/scripts/measure-figures killed zone-lost two-killed power-cut

Single runs of a build from before 0.1.0, on six nodes at 30,000 a second. Clients of healthy ingresses are counted, until 2 s after the fault ends. A checkout is *late* if it takes over 15 ms, and
some would have been late *anyway*: see [drivers.md](../tools/drivers/README.md#bench). *All served* leaves out those that were refused.

| fault | result | goal | met | refused | payments [closed](../docs/concepts/guarantees.md#closed-calls) |
|---|---|--:|---|--:|--:|
| a node is killed, and restarts 2 s later | 42,800 late, of which 13,400 anyway | 4,500 | no | 0 | 49 |
| a zone is killed, and 10 s later another node restarts | all served after 0.15 s, and 1.6 s | 2 s | yes, but for the refusals | 4,530 | 163 |
| five replicas: two nodes are killed, and 10 s later a third restarts | all served after 0.15 s, and 3.4 s | 2 s | only the first | 32,106 | 194 |
| five replicas: all nodes are killed, and one stays down | the busiest shard serves after 0.66 s | 10 s | yes | 36,609 | 201 |

Random faults were not timed on this host with this build. Of two earlier builds, one had a p99 of 396 ms, and the later one refused 6.6%, which misses even a p99 of 5 s.

## Stricter goals

These stand too, and **none is met.** They were measured only on [earlier builds](performance-development-builds.md).

| | goal |
|---|---|
| an overload | a p99 of 100 ms for those admitted |
| a rolling restart | a p99 of 25 ms |
| twenty random faults in 100 s | a p99 of 250 ms |
| a gray fault, on six machines and on twelve | 7,500 late checkouts for a frozen or cut-off node. 30,000 for a slow processor, disk or network, or lost packets; six machines met that for the slow three. |

## Against other systems

    tools/comparison/run --only favourable,python,tidewater --seconds 2 --halvings 1

Medians of three runs, with a build from before 0.1.0. All rows have one generator, which uses HTTP/1.1 and shares the host's cores, so Tidewater's rates are lower than above.
The peers run unreplicated. [The comparison's page](../tools/comparison/README.md) defines the rows, and says what favours each side.

| | best p50 / p99 | p50 / p99 at 500 a second | highest rate | its limit on the p99 | least CPU a checkout, ms |
|---|--:|--:|--:|--:|--:|
| `tidewater` | 11.1 / 12.3 | 11.2 / 12.3 | 16,000; once 12,000 | 50 | 1.15 |
| `restate-favourable` | 83.1 / 88.4 | 310 / 467 | 6,000 | 1,000 | 3.03 |
| `dbos-favourable` | 75.5 / 80.5 | 138 / 183 | 1,500 | 1,000 | 14.8 |
| `tidewater-mixed-workers` | 11.2 / 14.4 | 13.7 / 24.8 | 8,000 | 50 | 2.98 |
| `restate-python` | 140 / 151 | 311 / 470 | 3,000 | 1,000 | 7.95 |
| `dbos-python` | 93.5 / 101 | not sustained | 250; once 187 | 1,000 | 50.3 |

The highest rates are rough, since one stall ends a search of 2 s trials.

## Sleeping runs

    cargo run --release -p skylark-drivers --features slow --example sleepers -- measure FLAGS

This adds reminders to Skylark, on the checkout's own shards. Each makes three steps, and then [sleeps](../docs/reference/workflow-rules.md#sleeping-runs) on a timer and a signal. The three nodes and the generator share the 32 cores.
**These figures are from an earlier build,** whose flush delay applied only to the WAL. Times are in milliseconds.

| asleep | flags | runs | started in | largest node, MB | checkouts' p99 | failover | timers late, at most |
|---|---|--:|--:|--:|--:|--:|--:|
| none | | 2 | | 117 to 181 | 11.9 to 12.4 | 31 to 32 | |
| a million, on one shard | | 2 | 46 s | 599 | 12.1 to 12.3 | 34 to 39 | 43 |
| none | `--homes 12 --rate 20000` | 1 | | 117 | 13.8 | 35 | |
| ten million, on twelve | the same, and `--sleepers 10000000` | 1 | 100 s | 1,206 | 14.0 | 52 | 46 |

A *failover* lasts from a leader's `kill -9` until a hundred new starts are durable. The memory is the peak that starting them at full speed takes, which a node keeps. A sleeper takes about 130 bytes of each replica's disk, besides its rows in the [index](../docs/operating/history.md#finding-runs).
One run of a later build, which has that index, held a million on one shard in 474 MB, and in 508 MB after the checkouts and the failover.
A shard rings 20,000 timers a second at most, so more that fall due together are late. They also [wait for room](../docs/internals/node.md#overload), and clients do not wait behind them.

## Searches

    cargo run --release -p skylark-drivers --features slow --example sleepers -- search --homes 8

This ends ten million runs that have two labels and no steps, and then searches by id, workflow, state, time and label. In one run of **an earlier build,** with the files in memory, a page of up to 100 took
15 to 31 ms at the median and 37 ms at most.

## Real machines

Virtual machines of 8 cores, with TLS, real disks, and 8 ms of delay added to each flush. Their traffic went through tunnels that use the machines' own cores, and their hosts
took a varying part of their time, so **speeds vary between runs.** Times are in milliseconds, to the gateway.

The rows of latency and throughput are single runs of a profile-guided build (`tools/scripts/build-profiled`), with random ids. The faults were measured on an earlier build, with ids that counted upward and on quieter hosts.
Every answer was checked. The journal lists [these runs](real-machines.md#does-throughput-grow-in-step-now-that-work-shares-writes), and [those of earlier builds](scaling-shared-nodes.md), of which one refused 1.7% at 30,000 a second for a cause that is not known.

### Latency

30,000 a second on 80 machines with 400 shards, from eight generators, for 10 s. The *floor* is the 8 ms plus eleven bare hops, which `skylark relay` timed during the run.
Pairs are p50 / p99, of the median generator.

| run | refused | round trip | floor | to the gateway | CPU a checkout, ms | changes of leader |
|---|--:|--:|--:|--:|--:|--:|
| the defaults | 0 | 7.5 / 30.1 | 46.6 / 95.5 | 61.5 / 140 | 3.67 | 10 |
| the defaults | 0 | 8.2 / 26.2 | 45.1 / 87.9 | 60.5 / 114 | 3.68 | 0 |
| `--threads 1` | 0 | 7.2 / 24.6 | 43.8 / 83.4 | 56.3 / 111 | 2.69 | 0 |

So the median is 1.3 times the floor, where the goal is 1.2. The goal of 1.4 ms of CPU is not met either. With the defaults, the hops inside the cluster took 26 to 37 ms, the flush 10 with its real sync, and replication 3. No fault was injected.

### Throughput

Runs of 6 s, with evenly spread keys and a generator beside each `checkout` shard. The figure for ten machines is the mean of eight clusters, side by side on the same 80.

| machines | shards | offered a second | answered a second | in step with ten machines | p99 of those admitted |
|--:|--:|---|---|--:|--:|
| 10 | 100 | 70,000 | 61,000 | | 978 |
| 10 | 100 | 90,000 | 63,000 | | 978 |
| 80 | 800 | 400,000 | 322,000 | | 1,851 |
| 80 | 800 | 560,000 | 345,000 | 0.71 | 2,034 |
| 80 | 800 | 720,000 | 377,000 | 0.75 | 1,584 |
| 80 | 400 | 400,000 | 268,000 | | 838 |

The goal of growing 0.8 in step with the machines is not met. Checkouts that were not answered were refused, and no payment was closed. The highest rate at which nobody is refused has not been measured.

**Near its capacity, a cluster is slow to recover.** With earlier builds on quieter hosts, ten machines at 75,000 a second, from cold and with bursts, refused 0.5% of first attempts. After a power cut to all ten at 80,000, they were
still refusing 50 s after the restart, and went on refusing once a machine was then lost. Those two faults closed 1,963 payments. That is [a known issue](../docs/known-issues.md#overload-and-slowness).

### Faults on real machines

Ten machines, 400 shards, and 20,000 a second for 48 s. Each fault lasts 12 s, and is to the machine that leads the busiest shard, the coordinator and 39 others.
Clients use the other nine. Each ran twice, and every answer and the final records were right. The p99 is of each tenth of a second.

| fault | usual p99 | median p99, from 2 s into the fault | worst p99 after its end | refused | rolled back | payments closed |
|---|--:|--:|--:|--:|--:|--:|
| a disk of 20 operations a second | 52 | 55 | [over 4,000](real-machines.md#a-mended-disk-cost-more-than-the-slow-one) | 1,610 | 0 | 0 |
| | 81 | 135 | 678 | 0 | 0 | 0 |
| 100 ms of delay | 57 | 56 | 176 | 0 | 0 | 0 |
| | 88 | 90 | 215 | 0 | 0 | 0 |
| it can send, and receives nothing | 54 | 50 | 435 | 0 | 0 | 30 |
| | 58 | 52 | 254 | 0 | 1 | 30 |
| a power cut | 70 | 59 | 436 | 0 | 15 | 34 |
| | 104 | 81 | 228 | 0 | 3 | 26 |

In another run, [a machine that lost 5% of its packets](gray-failure.md#lost-packets-stall-one-link-at-a-time) kept the p99 at 260 throughout.
The replicas of a machine that was lost for good were rebuilt in 28 s, at 50,000 a second.
