# Where the time goes, after the first rebuild of the data path

**A checkout costs 269 µs, down from 403, against a budget of 150. On 80 nodes of one host, 9 to 11% are still refused.** [The first table](full-size.md) is of `499d1cdc`.

`fd601fbf` and `499d1cdc` took turns, three runs each, on a virtual machine of 32 EPYC cores that ran nothing else. Both are plain release builds under the newer generator, with data in memory and an 8 ms flush.
`tools/scripts/where-time-goes.py` made every row. The saturated row lasts a minute, and the others 6 to 10 s. In each build's second run the physical host took up to 12% of the cores. Every answer was right, and the books were not read.
No cluster of real machines was borrowed, since one host still cannot carry 80 nodes, and so answers the question of what gives way.

| every run, in order | `499d1cdc` | now | the limit | goal |
|---|---|---|---|--:|
| µs a checkout, saturated on four cores | 403; 439; 398 | **269; 275; 266** | 45, [the floor](floor.md) on another day | 150 |
| most answered a second on 27 cores, in thousands | 50; 46; 49 | 62; 60; 60 | 371 to 432, likewise | 150 |
| their p99 in ms, with 4,000 in flight | 103; 103; 119 | 78; 91; 107 | | 100 |
| 3 nodes at 30,000 a second: p99 | 16.0; 28.7; 14.9 | 14.5; 19.6; 14.8 | 10.1; 10.3; 10.0 | 11.5 |
| at 100,000: refused | 53; 56; 51% | 32; 35; 37% | | none |
| bursts: p99 | 607; 802; 705 | 354; 477; 336 | | 25 |
| 400 instances on 12 nodes: p99 | 140; 90; 6% refused | **18.0; 21.8; 18.8** | 10.1, on another day | 12 |
| on 24 nodes | 114; 125; 74 | 23.2; 27.6; 23.2 | 10.4, likewise | 12 |
| **on 80 nodes:** refused | 24; 31; 27% | **9; 11; 10%** | none, with a p99 of 15.2; 20.7; 17.9 | none |
| their p50 | 298; 380; 320 | 169; 199; 175 | 11.9; 12.6; 12.0 | |

The limit is the floor, flushing eagerly. Where no other day is named, it ran just after the new build on the same machine. It was slower on 80 nodes here than in the first table, so this machine has less room.

## Phases, in the first run of the new build

| ms at 30,000 a second | 3 nodes | 12 | 24 | 80 |
|---|---|---|---|---|
| request to gateway: half; 90%; 99% | 11.7; 12.7; 14.5 | 14.2; 16.1; 18.0 | 15.8; 19.0; 23.2 | 169; 998; refused |
| the hops: half; 99% | 1.4; 2.9 | 2.7; 5.1 | 5.2; 10.5 | 78; 286 |
| the flush | 9.4; 10.9 | 8.7; 9.6 | 8.8; 10.2 | 14.7; 32.7 |
| replication | 0.1; 1.1 | 0.9; 1.9 | 1.2; 3.2 | 6.6; 26.9 |
| the barrier | 0.1; 0.5 | 0.1; 0.9 | 0.1; 2.0 | 0.0; 26.4 |
| **the 27 cores:** computing | 51% | 44% | 56% | 59% |
| in the kernel, which is mostly sending | 20% | 24% | 40% | 40% |
| idle | 29% | 31% | 4% | 0% |
| the busiest thread's share of a core | 97% | 100% | 78% | 25% |
| threads' waits for a core, over their time running | 0.12 | 0.21 | 0.44 | 3.28 |
| CPU in µs; writes, for a checkout | 630; 3.9 | 616; 8.4 | 866; 13.8 | 975; 13.2 |

No time is spent on a disk but the flush's delay. The phases are of a few hundred timed checkouts, and leave out the waits at the ingress and for admission.

- **On 80 nodes the machines are busy, so each needs less to do.** No core is idle, and a thread waits for one three times as long as it runs. The last are last because they queue for a core at each hop.
  The floor takes 830 µs here with 24 writes, and we take 980 with 13, because a backlog makes larger batches. So at the floor's latency we would need its writes and three times its work. Logging the chain once and a cheaper path are both needed.
- **On 24 nodes the kernel has 40% of the cores,** and the hops are four times as long as on three.
- **On 3 and 12 nodes a third of the cores are idle, while some thread is always busy.** Shard threads poll, so that share does not show which thread is the limit. At the highest rate 18% of the cores are idle, and a checkout
  costs 360 µs on 27 cores against 269 on four. That gap has not been profiled.

## A wrong guess

A build with only the first half of [rows](rows.md), with [the edge](edge.md) and with [shared shards](shared-shards.md) took 457; 460; 336 µs in runs of 5 s, against 428; 493; 347. That looked like a regression in sharing, but a comparison
of one binary with and without sharing found none. The machine was noisy, and so short a run includes the backing of the heap. Use the run of a minute.
