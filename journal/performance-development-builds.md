# Figures of development builds

The manual had these until [one build was measured throughout](release-figures.md). They are from several builds. [docs/reference/performance.md](../docs/reference/performance.md) has the present figures.

## How it is measured

    cargo build --release
    tools/scripts/measure-host --up 'FLAGS' --load '--answers-only --warm-up 3 --seconds 12'

| | |
|---|---|
| hardware | A virtual machine with 32 AMD EPYC cores. The cluster has 27, and the load generator and the payment gateway five. *Stolen* is the processor time that the physical host took from all cores together. |
| cluster | Three replicas of each shard, and no TLS. By default 57 shards on three nodes. Earlier builds had fewer. |
| disk | tmpfs, with a delay of 8 ms before each flush, unless a row says otherwise. |
| traffic | Open-loop, at 30,000 a second, with random ids. Clients use any ingress, one flight has a fifth of the checkouts, some cards are declined, and some clients read and retry: see [drivers.md](../tools/drivers/README.md#load). |
| times | In milliseconds, from when a request was due until its charge reaches the gateway. A refusal counts as slower than any answer. |
| checks | Every answer was checked, and was right. The final records were not read. |

**The delay is kinder than a slow disk.** It applies to each sync of the WAL and the store, but leaves out the file system's own waits. On eight cores at 5,000 a second, the p50 was 11 to 12 and
the p99 14 to 21 with the delay. On ext4 over [devices whose writes take 8 ms](overlapping-flushes.md#a-disk-that-really-takes-8-ms), they were 16 and 30 to 38.
The rows with *slow syncs* preload a library that sleeps 8 ms in each `fsync`. [The journal](store-at-the-peak.md) has that library, and each run with its build.

## Latency

These are from development builds, which lacked the suspension of a silent replica and some fixes to workflows. The default and the rows with 400 shards are from later ones, with the delay on every sync.

| | flags | runs | p50 | p99 | refused | CPU a checkout, ms | memory, GB | stolen, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| the default | `--seconds 6` | 4 | 12.0 to 13.1 | 14.8; 16.1; 18.6; 28.9 | 0 | 0.67 | 1.8 to 2.1 | 0.7; 0.6; 1.6; 6.7 |
| slow syncs in the store | `--seconds 17` | 3 | 11.0 to 11.5 | 14.1 to 14.9 | 0 | | 2.9 | |
| 400 shards on 12 nodes | `--machines 12 --shards 40`, `--seconds 5` | 4 | 24.6 to 26.9 | 39; 40; 66; 97 | 0 | 0.65 | 5.2 to 5.4 | up to 0.2 |
| an earlier build, on another host | the same, `--seconds 4` | 2 | 89; 53 | 289; 220 | 0 | 0.68 | | 0.5; 1.8 |
| the same, on other hosts | | 5 | 28; 33; 40; 44; 213 | 62; 54; 116; 594; refused | 0; 5% in the last | 0.59 to 0.68 | 5.1 to 5.7 | 0.2; 0.2; 0.5; 14; 30 |
| on 24 | `--machines 24`, and the same | 1 | 159 | refused | 3% | 0.89 | | 2.5 |
| on 80 | `--machines 80`, and the same | 1 | 382 | refused | 30% | 1.23 | | 3.3 |
| on 80, at 10,000 a second | `--rate 10000`, and the same | 1 | 44 | 95 | 0 | 2.53 | | 6.3 |
| bursts of twice and four times the rate | `--bursts --seconds 10` | 3 | 13.0 to 21.3 | 650; 657; 1,201 | 0 | 0.51 | 3.8 | 0.1 |

**Ten minutes are nearly level, but miss 15 ms in every minute.** One run of the default layout (`--seconds 600`) had a p50 of 12.4 and a p99 of 18.6, refused nothing, and took 0.73 ms of CPU a checkout. 6.7 s were stolen.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p50 | 12.0 | 12.2 | 12.3 | 12.5 | 12.5 | 13.0 | 12.7 | 12.7 | 12.3 | 12.6 |
| p99 | 17.2 | 17.8 | 16.8 | 18.4 | 18.1 | 21.1 | 18.3 | 20.0 | 17.6 | 18.1 |
| memory, GB | 2.3 | 2.4 | 2.5 | 2.5 | 2.6 | 3.0 | 3.0 | 3.0 | 3.0 | 3.0 |

Two long runs of earlier builds lost 241 and 337 s to their hosts. They refused 0.2% and 0.13%, had a p99 of 176 and 389, and ended at 3.6 and 4.3 GB.
Without histories, the store held 1.0 KB for each checkout, in all three copies together.

Offered 150,000 a second for 5 s, three quiet runs answered 53,900, 38,900 and 51,300 a second, at 0.44 to 0.59 ms of CPU each. The rest were refused, except that 5% got no answer in the first run.

A checkout logs about 12 KB at 30,000 a second, in three copies together, since [a busy node does not compress its WAL](../docs/internals/node.md#disk) while its disk keeps up. Compressed, and without its history, it logged 4 KB.

An earlier build was [also measured](performance-shared-nodes.md#other-loads-and-layouts) on a real disk, with stock that sells out, with each step awaited, and with 80 nodes on one host.
Its ids counted upward, which hides the cost of looking them up.

## What limits it

- **A disk whose writes do not overlap.** With one 8 ms write at a time, checkouts are refused even at 5,000 a second.
- **In the default layout, the shard threads.** They are 60 to 90% busy at 30,000 a second. [The journal](holding-the-peak.md) has the time of each stage.
- **Merges.** They take a quarter of a core on each node at first, and up to a whole one from the sixth minute, when the second tier fills. That [lifts the p99](merges-and-the-tail.md). A store with a third tier has not been measured.
- **With 12 nodes, the main thread.** A node has two and a quarter cores, so one thread has its links and its 100 replicas, and each of a checkout's hops waits for it.
  That thread is saturated on the node with the popular flight. [The journal](crowded-nodes.md) has the breakdown, and the better figures of a build without histories.
- **With 80 nodes on one host, waking each other.** A checkout takes 25 to 30 writes to sockets at 10,000 a second.
- **At higher rates, the cores.** Under overload the nodes use about 23 of their 27.
- **Neighbours.** A virtual machine that loses several cores to its physical host misses every target.

Busy shard threads poll between turns, which trades CPU for latency. Nodes keep the memory that they have freed.

A profile-guided build takes 15 to 18% less CPU, in small clusters that ran side by side. `tools/scripts/build-profiled` makes one, at `target/profiled/skylark`. No figure on this page is from one.

## With workers

**Rust [workers](../docs/operating/workers.md) keep under 15 ms at 10,000 a second, and not at 20,000. Python and TypeScript miss it narrowly at 5,000.** These are runs of 3 s, after 1 to 3 s of warm-up, with the workers and threads that [`up` chooses](../examples/skylark/README.md#with-workers).
They are from a development build, with the later defaults behind switches, and Python's garbage collector not yet tuned. [The journal](worker-speed.md) has the breakdown, and more variants.

| `up` | `load` | runs | p50 | p99 |
|---|---|--:|--:|--:|
| linked code | `--rate 5000` | 1 | 10.6 | 13.5 |
| `--workers rust` | `--rate 10000` | 1 | 11.4 | 13.8 |
| the same, but with four threads for each node | `--rate 5000` | 1 | 10.6 | 12.3 |
| | `--rate 20000` | 1 | 23.0 | 70.3 |
| `--workers mixed` | `--rate 5000` | 1 | 11.4 | 15.4 |
| the same, but with untuned garbage collectors | `--rate 5000` | 3 | 11.3 to 11.7 | 16.7 to 20.1 |
| | `--rate 6000 --hot-share 1` | 2 | 12.4; 12.9 | 19.7; 23.0 |
| `--workers mixed --fraud-ms 50` | `--rate 2000` | 1 | 60.8 | 64.5 |

- **CPU.** Polling keeps 21 to 24 cores in use at any of these rates. Workers that sleep (`--workers-per-service 2`) add 1 to 2 ms to the median.
- **A kill.** At 5,000 a second, a worker each of the workflow, `seat-hold` and `payment` was killed at once. The slowest charge took 27 ms, and the slowest reply 97. Eight payments were closed, and nothing else failed.
- **Overload.** Offered 20,000 a second, mixed workers answered 12,600 or more in each second but the first, and the rest were refused.

## Histories and searches

A build with a switch for [histories](../docs/operating/history.md) ran 30,000 checkouts a second, for ten seconds at a time. A fourth run without them is left out, since its host stalled.

| histories | runs | CPU a checkout, ms | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| off | 3 | 0.695 to 0.697 | 12.0 to 12.3 | 15.5 to 16.6 |
| on | 4 | 0.701 to 0.705 | 12.1 to 12.4 | 15.8 to 17.0 |

The CPU includes polling, which hides part of any added work. The p99s differ by 0.3 ms on average, which is less than their spread.

    cargo run --release -p skylark-drivers --features slow --example sleepers -- search --homes 8

This ends ten million runs that have two labels and no steps, and then searches by id, workflow, state, time and label. In one run, with the files in memory, a page of up to 100 took
15 to 31 ms at the median and 37 ms at most.

## Zones and five replicas

Single runs of 7 s at 30,000 a second. For the zones, each node's file in `TIDEWATER_FAULT_FOLDER` has `send_ms=0.5`. **None meets its target.**

| | flags | p50 | p99 | target | CPU a checkout, ms | memory, GB |
|---|---|--:|--:|--:|--:|--:|
| three replicas on five nodes | `--machines 5` | 13.6 | 20.2 | | 0.71 | 3.3 |
| five replicas | `--replicas 5` | 17.8 | 36.9 | 17 | 0.75 | 4.6 |
| three zones 1 ms apart | `--zones 3` | 15.9 | 20.3 | 15 | 0.70 | 2.8 |
| likewise, with one node leading everything | `--zones 3 --leader-zone z0 --threads 11` | 69 | 203 | 15 | 0.65 | |

    skylark bench faults --rate 30000 --warm-up 3 --faults killed,zone-lost

Six nodes and the generator leave this host no spare capacity, so a quarter to two thirds of all checkouts take over 15 ms with no fault. The books were not read.

| fault, on six nodes | result | target |
|---|---|---|
| one is killed, and restarted 2 s later; two runs | 54,000 and 97,000 late at the other ingresses, of which 44,000 and 68,000 anyway. The slowest hundredth of the first 0.1 s took 114 and 154 ms. Nobody was refused. | 4,500 late |
| a zone is killed | All were served after 0.17 s. | 2 s |
| another node restarts 10 s later | The busiest shard served after 0.5 s, and all after 2.3 s. One node then led three times its share, and 4% were refused. | 2 s |

The last two rows are from a trial build that paced a rejoin, and did not yet even leaders out while a machine is away.
[The journal](failover-at-peak.md) says where the time goes.

A later build (`e87e6f17`) did worse in single runs, on a host that stole 24 core-seconds from the first three rows and 103 from the last. The cause is not known.

| | result |
|---|---|
| five replicas | p50 30.3, p99 75.4 |
| three zones 1 ms apart | p50 16.3, p99 23.6 |
| one node of six is killed | 71,000 late, of which 36,000 anyway. Nobody was refused. |
| 20 random faults in 100 s, on six nodes | 6.6% were refused, so the target of a p99 under 5 s is missed. The earlier build below refused none. |

## Faults and overload

    skylark bench faults --rate 30000
    skylark bench overload --cluster-cores 8 --rate 10000
    skylark bench slow-gateway --cluster-cores 26 --rate 30000

Single runs of [earlier builds](performance-shared-nodes.md#faults-and-overload), with ids that counted upward. Each fault is to the node that leads the busiest shard, and clients of the other ingresses are counted. A checkout is *late* if it takes over 15 ms, and
some would have been late *anyway*. Nobody was refused. Twelve nodes, with 400 shards, have no spare capacity at this rate.

| the node | six nodes: late | anyway | twelve: late | anyway | payments [closed](../docs/concepts/guarantees.md#closed-calls) |
|---|--:|--:|--:|--:|--:|
| is killed, and restarted | 13,157 | 119 | 65,337 | 23,067 | 46; 21 |
| is frozen | 8,602 | 721 | 67,177 | 29,393 | 0; 0 |
| is cut off | 9,091 | 631 | | | 0 |
| is cut off one way | 12,038 | 340 | | | 0 |
| runs a fifth of the time | 26,669 | 796 | 106,454 | 42,285 | 0; 0 |
| has syncs of 500 ms | 7,284 | 1,329 | | | 0 |
| has 100 ms of delay | 19,945 | 2,704 | | | 0 |
| loses 5% of its packets | 31,454 | 2,706 | | | 0 |

| | result |
|---|---|
| a rolling restart of six nodes | A p99 of 258 ms. Nobody was refused, and no payment closed. |
| 20 random faults in 100 s | Six nodes: a p99 of 396 ms, none refused. Twelve: 2,009 ms, 0.9% refused. Three: 1.7% refused. All recovered. |
| 120,000 a second offered to three nodes | 60,000 answered, at a p99 of 1,366 ms and with 2.4 times the memory. |
| one shard starved of CPU; stopped | The others were 3.2 and 1.7 times slower, in a layout that was near its capacity already. |
| a gateway that takes 500 ms, from a cold start, twice | A p99 of 12 ms once settled. 200 and 0 attempts were refused in the first seconds. |

## Against other systems

Medians of three runs of `tools/comparison/run --seconds 3 --halvings 2`, on a 32-core AMD EPYC virtual machine that
lost about two thirds of a core to its physical host. Latencies are milliseconds to the gateway. Tidewater's rows are from an earlier design, with a process for each shard, and ids that counted upward.
[The journal](comparison.md) has the build, each run, and the trials that stopped the `tidewater` row.

| row | best p50 | best p99 | highest rate (range) | checkouts a second for each core |
|---|--:|--:|--:|--:|
| `restate-recommended` | 508.0 | 524.4 | 1,250 (1,250 to 1,500) | 78 |
| `restate-favourable` | 84.6 | 86.7 | 5,000 (4,000 to 6,000) | 310 |
| `dbos-recommended` | 80.0 | 84.5 | 1,500 | 64 |
| `dbos-favourable` | 77.2 | 80.2 | 1,500 | 67 |
| `tidewater` | 10.1 | 10.9 | 16,000 | 1,175 |
| `tidewater-own-load` | 10.7 | 15.5 | 48,000 (40,000 to 56,000) | 2,711 |

### Services as programs of their own

Medians of three runs of `tools/comparison/run --only python,workers --seconds 2 --halvings 1 --max-rate 32000`, on the same kind of machine, which lost 4 to 25 s of a core in each 90 s.

| row | idle p50 / p99 | p50 / p99 at 500 a second | highest rate (range) | least CPU for a checkout, ms |
|---|--:|--:|--:|--:|
| `restate-python` | 141.7 / 153.3 | 311.8 / 468.5 | 3,000 (3,000 to 4,000) | 7.9 |
| `dbos-python` | 91.9 / 100.7 | not sustained | 187 | 44.6 |
| `tidewater-mixed-workers` | 16.4 / 18.3 | 16.6 / 21.5 | 4,000 (3,000 to 6,000) | 5.1 |
| `tidewater-rust-workers` | 13.5 / 14.5 | 13.3 / 15.2 | 6,000 (3,000 to 12,000) | 3.6 |

The highest rates are rough. In a 2 s trial one stall ends Tidewater's search, since its p99 must be under 50 ms. DBOS used only seven of its 20 processes' cores at its highest rate, and their CPU would allow about 500 a second.
