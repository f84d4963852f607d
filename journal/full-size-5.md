# Where the time goes in release 0.2.0

**A checkout costs 210 to 215 µs, where the last release took 377 to 396, against a budget of 150. On 80 nodes of one host the p99 is 65 to 111 ms, or 39 to 65 with chains logged once, against a target of 15. No goal of latency or cost is met,** but for the p99 at saturation.
The work since [the last table](full-size-4.md) shows no gain in these rows that stands clear of the noise, except in the bytes logged.

`499d1cdc` and `14daba30` took turns, three runs each, as plain release builds on a virtual machine of 32 EPYC cores that ran nothing else. Both had the new build's generator, and `tools/scripts/where-time-goes.py`.
The limit is [the floor](floor.md), which ran after each of the old build's runs, for 3 or 4 s a row. The saturated row lasts a minute, the workers' rows 4 s, and the others 6 to 10 s.
Every answer was right, and no row had an election. The books were not read. The few fixes that followed `14daba30` were not timed.

The physical host took some of the cores, most in the first run of each build. † marks 3% or more.

| every run, in order | `499d1cdc` | now | the limit | goal |
|---|---|---|---|--:|
| µs a checkout, saturated on four cores | 377; 391; 396 | **210; 215; 210** | 45, on another day | 150 |
| most answered a second on 27 cores, in thousands | 47†; 50; 47 | **84; 86; 81†** | 384; 405; 383 | 150 |
| their p99 in ms, with 4,000 in flight | 104†; 112; 141 | 46; 50; 49† | | 100 |
| 3 nodes at 30,000 a second: p99 | 35.2†; 15.4; 14.8 | **13.5; 14.0; 13.8** | 10.0; 10.0; 10.3 | 11.5 |
| their p50 | 14.3†; 11.9; 11.6 | 10.9; 10.9; 10.9 | 9.2; 9.2; 9.5 | |
| their KB logged for a checkout | 11.6; 11.7; 11.7 | 4.4; 4.4; 4.4 | | |
| at 100,000: refused, of 600,000 | | 33%†; 26%†; 22% | | none |
| their p50 | | 637†; 520†; 485 | | |
| bursts: p99 | | 427†; 136; 118 | | 25 |
| 400 instances on 12 nodes: p99 | | 20.6†; 13.9; 16.3 | 10.1; 10.2; 10.5 | 12 |
| on 24 nodes | | 17.4; 17.9; 15.8 | 10.6; 10.5; 10.8 | 12 |
| **on 80 nodes** | 33; 33; 29% refused | **111†; 65; 97** | 16.8; 15.8; 22.0† | 22 |
| their p50 | 396; 360; 340 | 48†; 31; 34 | 12.5; 12.0; 13.7† | |
| **on 80 nodes, logged once:** p99 | | **65; 39; 52** | 12.6; 12.1; 14.7† | 15 |
| their p50 | | 27; 21; 25 | 10.1; 10.0; 10.4† | |
| workers in Rust, at 20,000 a second: p50 / p99 | | 18.6 / 27; 19.6 / 33; 19.3 / 31 | | |
| in Python and TypeScript, at 8,000 | | 477, with 20% refused†; 159 / 432; 179 / 577 | | |

Nothing else was refused. Workers in Python and TypeScript do not keep up with 8,000 a second.

## The two gains of a shared host, apart

Neither applies to real machines. 80 nodes, logged once, in this order within each run.

| p50 / p99 in ms | first run | second | third |
|---|---|---|---|
| as it comes | 27.1 / 64.9 | 20.7 / 38.9 | 25.1 / 51.7 |
| without [polling in a crowd](light-nodes.md) | 33.1 / 70.2 | 25.2 / 48.0 | 25.8 / 48.7 |
| also without [the same addresses](cold-predictors.md): `--keep-aslr` | 33.9 / 72.4 | 40.0 / 80.3† | 28.1 / 51.6 |

Polling lowers the median in all three runs, by 3 to 18%, and the p99 in two. The same addresses lower the median by 2 and 8% in the two fair pairs. Both gains are smaller than the spread between runs, and the order was never reversed.

## By stage

One profile of 25 s, by [`tools/counts/profile`](../tools/counts/README.md#in-microseconds), at 16,800 a second.

| µs a checkout | now | budget |
|---|--:|--:|
| steps | 29.7 | 22 |
| leaders settle | 10.4 | 5 |
| followers | 14.5 | 15 |
| store | 18.2 | 17 |
| workflow | 23.0 | 16 |
| values | 8.5 | 8 |
| ingress | 33.8 | 18 |
| outside calls | 28.2 | 14 |
| WAL, Raft and barriers | 13.5 | 12 |
| links | 20.7 | 8 |
| the loop | 15.5 | 15 |
| other | 1.0 | |
| **all** | **217** | **150** |

The ingress, outside calls and the links are 43 of the 67 µs over the budget.

## Phases, in the second run of the new build

That run is the best of the three on 12 and 80 nodes, and the worst on 3 and 24.

| ms at 30,000 a second | 3 nodes | 12 | 24 | 80 | 80, logged once |
|---|---|---|---|---|---|
| request to gateway: half; 90%; 99% | 10.9; 11.9; 14.0 | 11.1; 11.9; 13.9 | 12.6; 14.7; 17.9 | 31; 46; 65 | 21; 29; 39 |
| the hops: half; 99% | 1.1; 2.7 | 1.4; 3.0 | 1.8; 4.0 | 11.7; 33.5 | 6.4; 17.7 |
| the flush | 9.0; 9.6 | 8.9; 9.6 | 8.6; 10.0 | 9.7; 17.9 | 10.1; 16.4 |
| replication | 0.1; 0.8 | 0.3; 1.0 | 0.7; 2.0 | 2.6; 11.9 | 0.0; 3.6 |
| the barrier | 0.1; 0.4 | 0.1; 0.5 | 0.1; 0.7 | 0.4; 11.9 | 0.0; 0.0 |
| **the 27 cores:** computing, with polling | 46% | 57% | 49% | 50% | 53% |
| in the kernel, which is mostly sending | 19% | 35% | 42% | 49% | 46% |
| idle | 34% | 8% | 7% | 0% | 1% |
| stolen by the host | 1% | 0% | 2% | 0% | 0% |
| the busiest thread's share of a core | 97% | 99% | 84% | 37% | 39% |
| threads' waits for a core, over their time running | 0.1 | 0.3 | 0.8 | 3.0 | 2.7 |
| CPU in µs; writes; KB logged, for a checkout | 585; 4.3; 4.4 | 824; 11.7; 5.1 | 829; 15.3; 9.0 | 895; 17.5; 10.5 | 892; 12.8; 18.6 |

No time is spent on a disk but the flush's delay.

- **On 80 nodes the last are last because they queue for a core at each hop.** The floor makes as many writes when it logs once, 13.2, in 712 µs. [The difference is user code](light-nodes.md#what-stands-in-the-way).
- **On 3 to 24 nodes the flush is most of the median, and the hops vary most.**
- **At the highest rate the shard threads are the limit.** The busiest takes 95 to 96% of a core, while 18 to 20% of the cores stay idle. An overload took 4.7 to 5.7 GB.

## The peers

One run of each, with trials of 2 s, at up to 500 a second. Their highest rates were not looked for.

| p50 / p99 in ms | the best of any trial | at 500 a second |
|---|---|---|
| Tidewater | 10.9 / 12.0 | 10.9 / 12.0 |
| with workers in Rust | 11.3 / 13.0 | 11.3 / 13.0 |
| with workers in Python and TypeScript | 14.0 / 19.2 | 14.0 / 27.5 |
| Restate, with its Rust SDK | 85 / 87 | 312 / 466 |
| with its Python SDK | 149 / 157 | 312 / 468 |
| DBOS, with its Go SDK | 76 / 78 | 140 / 183 |
| with its Python SDK | 97 / 102 | not sustained; 125 a second is |

## Ten minutes

Single runs of the earlier `18fc8542`, on 3 nodes of another such machine.

At 30,000 a second, 18.0 million checkouts had a p50 of 10.9 ms, a p99 of 17.6 and a p99.9 of 24.8. The worst minute's p99 was 24.1. None was refused, no leader changed, and every answer was right. The books were not read, and the host stole 181 s.
The run left 33 GB of files. **Memory did not level off:** by minute, the nodes' anonymous memory was 1,543; 1,607; 1,639; 1,703; 1,799; 1,800; 1,896; 1,992; 2,024 and 2,024 MB.

A run of 30 s had 11.0 / 13.2 ms, and its books were read and balanced. At 60,000 a second on one flight, 31% were refused. No run used ext4 over a slow device.
