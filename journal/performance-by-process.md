# Performance, with a process for each instance

These are the figures of the shape before [shared nodes](shared-nodes.md), whose last commit is `7177834`. Its default layout had
16 instances, and the traffic was what is now `--gentle`. [docs/reference/performance.md](../docs/reference/performance.md) has the present ones.

Skylark's nine-step checkout, with everything on one host: a process for each node, three replicas a shard, an 8 ms flush,
and the load generator and gateway beside them. Traffic is open-loop with fresh ids, and every answer and the final books
are checked. A refusal counts as slower than any answer. [drivers.md](../tools/drivers/README.md) describes the traffic.

    cargo build --release
    target/release/skylark bench            # every row, in about an hour

**Read these with three things in mind.**

- The data is on tmpfs, behind the flush delay. With all the nodes on one real disk the target is missed: see [real disks](#real-disks).
- The hosts were 32-core virtual machines on shared hardware, and that matters more than anything that we tuned.
  **A** is an Intel Xeon with nothing else running. **B** is an AMD EPYC. **C** is the same kind as B, while its physical
  host was taking one to six cores' worth of time away.
- `up` picks three seat-hold shards here, so the busiest takes a third of the checkouts. `--shards seat-hold=5` makes it a fifth.

Figures are from `96ce5d5`, the last commit that changes the product, in runs of 60 s at 30,000 a second on A, unless it says otherwise.
Every such run is listed. Times are in milliseconds. **Bold** is a miss.

## The main figure

    skylark bench main

| | target | A | B | C, at `9293ab6` |
|---|---|--:|--:|--:|
| request to gateway, p50 | | 10.1, 9.9, 9.8 | 10.7, 10.7, 10.7 | 10.8, 31.3, 22.1 |
| the same, p99 | under 15 | 11.8, 11.2, 10.6 | 14.6, 14.7, 14.6 | **22.3, 7% refused, 64.0** |
| the same, p99.9 | under 25 | 15.1, 12.8, 11.3 | 19.6, 19.1, 18.2 | **29.7, refused, 119.9** |
| request to reply, p99 | under 25 | 22.0, 21.1, 20.1 | **25.7, 26.0, 25.8** | **37.1, refused, 96.8** |
| CPU for a checkout, all nodes | 0.6 | 0.56, 0.54, 0.51 | **0.609, 0.612, 0.609** | **0.602**, 0.48, 0.51 |
| p99 of the tag `baseline`, run in turn | | | collapse, 23.2, 24.8 | collapse, collapse, 100.2 |

In the first run on A, the 9.6 ms inside the cluster before a charge were 0.59 of hops, 8.46 of flush, 0.54 of replication and
0.05 at the barrier. `journal/baseline.md` has the runs on B and C in full.

**Those were good runs.** The builds just before differ in nothing that should matter at this load, and had these p99s:

| | `9293ab6` | `985482e` | `b705095` |
|---|--:|--:|--:|
| A | 12.2, 11.5, 11.3 | 11.6, 11.3, 11.1 | 12.7 |
| AMD hosts | 14.8, **21.9, 17.2, 23.9** | **15.2, 15.1**, 14.8 | 14.7, **17.8**, 14.5 |

On AMD hosts the p99 follows the time lost to the physical host. With five seat-hold shards, `9293ab6` had 12.3 on A, and **0.601** of CPU.

| `skylark bench flushes hot-keys` | p50 | p99 | p99.9 | reply p99 | CPU |
|---|--:|--:|--:|--:|--:|
| a 5 ms flush | 6.6 | 8.1 | 11.3 | 14.8 | 0.59 |
| a 10 ms flush | 12.1 | 13.0 | 14.1 | 24.9 | 0.50 |
| 6,000 a second or more on one flight, and one hotel for all | 9.9 | 10.9 | 12.6 | 20.7 | 0.53 |

## More load

    skylark bench sweep overload --sweep 3000,10000,40000,50000,60000,70000 --peak-rate 60000

| a second | 3,000 | 10,000 | 40,000 | 50,000 | 60,000 | 70,000 | 120,000 offered |
|---|--:|--:|--:|--:|--:|--:|--:|
| p50 | 9.8 | 9.8 | 10.3 | 10.9 | 11.8 | 13.0 | 70.8 |
| p99 | 10.5 | 10.5 | 14.2 | 21.3 | 32.3 | 55.3 | |
| CPU for a checkout | 2.78 | 1.22 | 0.44 | 0.37 | 0.32 | 0.28 | 0.22 |
| p99 at `9293ab6` | 10.5 | 10.4 | 12.4 | 16.9 | 21.6 | 144.3 | |

So 40,000 a second is the highest rate tried that holds 15 ms. The two builds ran hours apart. In turn at 50,000 for 12 s, this one had p99s of 15.2 and 16.2,
and `58f8ac0`, from before admission went by shard, 16.1 and 15.2. This one's p99.9 was worse in both pairs: 29 and 34 against 22 and 21. At 70,000, 311 checkouts were refused. Offered 120,000, the cluster answered about 89,000 a second. The rest got a 503,
with a p99 of 54 ms, and the largest node had 430 MB. Earlier builds answered 79,000 and 103,000 in that row.

![Latency against load, on A](latency-against-load.svg)

## Through a crash

    skylark bench kill-leader kill-shard --shards seat-hold=5

Each seat-hold replica has a process of its own. With five shards the hot one takes 6,000 a second, and with the default three 10,000.

| | target | its leader killed | all three replicas killed and restarted | the same at 10,000 |
|---|---|--:|--:|--:|
| checkouts rewound | about 70 at 6,000 | 0 | 46 | 74 |
| the shard serves again after | 500 | 61 | 81 | 81 |
| p99 is back under 15 after | 2,000 | 92 | 92 | 93 |
| p99 of untouched checkouts, against the usual | 1.5 times | 1.07 | 1.26 | **1.52** |

At `9293ab6` and `b705095`, killing the leader rewound 1 or 2. Killing the shard rewound 48 to 50, and slowed the others **1.51**, 1.26 and 1.28 times; once its p99 took 988 ms to come back.
In none of them did a checkout fail, and none was rewound that had not been on that shard.

![Latency through the death of the hot leader, on A](latency-leader-killed.svg)

## What speculation gives, and what it asks of the disk

    skylark bench depths no-speculation

| | p50 | p99 | reply p99 | CPU |
|---|--:|--:|--:|--:|
| `--no-speculation` | 79.8 | 82.4 | 110.7 | 0.46 |
| one flush in flight | 18.8 | 23.4 | 43.4 | 0.38 |
| two | 14.1 | 16.1 | 30.9 | 0.40 |
| four | 11.4 | 12.5 | 24.5 | 0.43 |
| sixteen | 10.1 | 11.6 | 21.7 | 0.55 |

### Real disks

    skylark bench main no-delay --scratch DIR

With all 33 nodes on A's one virtual disk, at `9293ab6`:

| | p50 | p99 | p99 of the median tenth of a second |
|---|--:|--:|--:|
| 8 ms delay | 11.8 | **245**, and 0.5% were refused | 13.2 |
| no delay | 3.3 | 12.6 | 4.6 |
| 8 ms delay, `6eed95d` | 11.5 | **19.0** | 12.8 |
| no delay, `6eed95d` | 3.3 | **1.06% were refused** | 4.6 |
| 8 ms delay, slightly earlier builds: four runs of 12 s, and one of 45 s | 11.2 to 11.5 | 13.9, 14.6, 14.8, **132, 278** | |

Under this load that disk now and then stops for up to 0.7 s, and every replica is on it. A run's p99 depends on how many stops it
meets. `journal/real-disks.md` has the causes and what was done.

## A long run

    skylark bench soak

At `9293ab6`: fifteen minutes and 27 million checkouts, with no election. The p99 was 11.8 overall, 12.4 in the first tenth and 11.5 in the
last. In each tenth the largest node had 303, 303, 303, 334, 334, 335, 335, 335, 335 and 335 MB: a busy node takes memory
32 MB at a time, and keeps it. A node then restarted and caught up in 0.11 s.

## What watching and TLS cost

    skylark bench overhead --seconds 30 --rounds 4

On B, by the medians of four runs each at `3952955`, timelines, traces, the console and metrics together add 0.4% to the CPU and
nothing to the p99. TLS adds 3.8% and 1.4%, or about **9%** of p99 among the runs that lost little time to the physical host. Three
more rounds of 20 s at `6eed95d` gave 0.2% and 2.8% of CPU, and the worst p99 was the bare cluster's. The limit for each is 5%, which
is less than the p99 varies there. `journal/observability.md` lists every run.

## Beside Restate and DBOS

    comparison/run --seconds 3 --halvings 2

Medians of three runs of `6eed95d` on B, which lost about 0.6 of a core to its physical host. `comparison/README.md` has the set-ups. The
others run unreplicated, and their favourable forms keep no state.

| | best p50 | best p99 | highest rate | checkouts a second for each core |
|---|--:|--:|--:|--:|
| Restate, as recommended | 508.0 | 524.4 | 1,250 | 78 |
| Restate, favourable | 84.6 | 86.7 | 5,000 | 310 |
| DBOS, as recommended | 80.0 | 84.5 | 1,500 | 64 |
| DBOS, favourable | 77.2 | 80.2 | 1,500 | 67 |
| Tidewater, same generator (HTTP/1.1) | 10.1 | 10.9 | 16,000 | 1,175 |
| Tidewater, `skylark load` (HTTP/2) | 10.7 | 15.5 | 48,000 | 2,711 |

## The misses

- **On B the target is borderline, and on C it is missed.** B's p99 was 2% under it with the last build, and over it in three runs of six of the two before. Its reply p99 is 3 to 4% over, and its CPU 2%. Twelve earlier runs of 20 s
  on B had p99s of 15.2 to 19.0. A checkout wakes some twenty threads in turn, and a wake-up takes 50 µs there against A's 30.
- **Killing a whole shard slowed the other checkouts by just over the 1.5 times allowed,** at 10,000 a second on it, and in one run of four at 6,000.
- **A run on A can miss at p99.9,** as one of `985482e` did with 30.3. Every two minutes by the wall clock, whatever cluster is running
  and however old it is, something on that host holds checkouts up for 30 to 50 ms.
- **One disk for all nodes** misses, as above.
- **The aims of 100,000 a second under 15 ms, and of 0.2 ms of CPU,** are out of reach. The cluster reaches both figures only
  in its best runs, with the host full and a p50 of 60 ms. Below that most of the CPU goes on wake-ups.
- **Against the best of the others,** latency is 7.6 times lower and not 8. Checkouts for each core are 3.8 times with the same
  generator and 8.7 times with ours, not 10. An earlier build reached 24,000 a second with that generator, and we do not know why this one
  stops at 16,000. The generator itself needs 9.5 cores at 30,000 a second.
- **Clients of HTTP/1.1 that use any ingress** had a p99 of **15.4 to 16.4** on B, where HTTP/2 to the owner had 14.7 to 14.8
  (`journal/http-clients.md`).

`journal/latency.md` has what was tried. `call-or-chain.md`, `tracking-granularity.md` and `escrow.md` there measure the other
side of three design choices.
