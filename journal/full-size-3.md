# Where the time goes, after the second rebuild of the data path

**A checkout costs 222 µs, down from 274, and misses the 200 that was due. The budget is 150. On 80 nodes of one host nothing is refused any more, and the p99 is 79 to 94 ms, against a target of 15.**

`b1f67a2d` and `b50c0255` took turns, three runs each, on a virtual machine of 32 EPYC cores that ran nothing else. The method is that of [the last table](full-size-2.md), which has `499d1cdc` and the floor.
The saturated row lasts a minute, and the others 6 to 10 s. The physical host took up to 8% of the cores from the old build's second run, and at most 2% from any other. Every answer was right, and the books were not read.
The generator sends a request again at once when a node tells it to go elsewhere, and does not count that as refused. The old build never says so. The time of such a detour is counted.
No real machines were borrowed, since one host still shows what gives way.

| every run, in order | `b50c0255` | now | the limit, on other days | goal |
|---|---|---|---|--:|
| µs a checkout, saturated on four cores | 262; 274; 274 | **231; 222; 215** | 45 | 150 |
| most answered a second on 27 cores, in thousands | 62; 60; 61 | 78; 77; 76 | 371 to 432 | 150 |
| their p99 in ms, with 4,000 in flight | 77; 87; 82 | 56; 50; 51 | | 100 |
| 3 nodes at 30,000 a second: p99 | 14.9; 15.1; 14.2 | 13.5; 14.7; 13.9 | 10.1 | 11.5 |
| at 100,000: refused | 33; 37; 30% | 22; 23; 23% | | none |
| their p50 | 151; 172; 135 | **431; 438; 406** | | |
| bursts: p99 | 336; 509; 371 | 160; 154; 141 | | 25 |
| 400 instances on 12 nodes: p99 | 17.9; 22.0; 18.2 | 15.4; 15.6; 15.4 | 10.1 | 12 |
| on 24 nodes | 55.7; 28.0; 24.6 | 23.9; 25.6; 26.0 | 10.4 | 12 |
| **on 80 nodes** | 11; 20; 18% refused | **79; 84; 94** | 15 to 21 | 15 |
| their p50 | 193; 242; 169 | 41; 43; 47 | 12 | |

**An overload now waits longer and takes more memory:** 4.2 GB at 100,000 a second, against 2.9. [The gate](gate.md) admits more runs than the adaptive limits did.

After the last fixes, `acf7eaee` took turns with `499d1cdc` in the same way. The generator now counts the requests that are sent elsewhere, and there were none.

| | `499d1cdc` | `acf7eaee` |
|---|---|---|
| µs a checkout, saturated | 373; 398; 380 | 220; 212; 233 |
| on 80 nodes: p99 | 35; 37; 25% refused | 89; 94; 99, with none refused |
| Rust workers at 20,000 a second: p99, against a goal of 15 | 71; 280; 80 | 27; 43; 36 |

## By stage

**No one profile of the last build was divided by stage.** These come from each stage's page, and so from different builds and runs on a busy host, without link-time optimisation. Those pages have each change's own gain.

| µs a checkout | before | now | budget |
|---|--:|--:|--:|
| [steps; leaders settle; followers](rows-indexes.md) | 39; 15; 24 | 30; 9; 13 | 22; 5; 15 |
| [store](store-under-load.md) | 23 | 22 | 17 |
| [workflow; values](runs-path-2.md) | 19; 15 | 20; 10 | 16; 8 |
| [ingress; outside calls](direct-starts.md) | 44; 23 | 39; 22 | 18; 14 |
| [WAL and Raft, links and the loop](turns.md) | 84 | about 55: not measured, but what is left of 220 | 35 |

By thread, two runs of `acf7eaee` for 25 s on another, quiet host took 234 and 212 µs: 133 and 118 on the shards' threads, 41 and 36 for HTTP, 21 and 18 for calls, 17 and 15 on the followers' threads, and 23 and 25 in the store and the rest.

## Phases, in the first run of the new build

| ms at 30,000 a second | 3 nodes | 12 | 24 | 80 |
|---|---|---|---|---|
| request to gateway: half; 90%; 99% | 11.1; 11.9; 13.5 | 13.0; 14.2; 15.4 | 16.0; 19.6; 23.9 | 41; 58; 79 |
| the hops: half; 99% | 1.0; 1.8 | 2.5; 4.4 | 4.8; 11.5 | 21; 55 |
| the flush | 9.2; 10.6 | 8.7; 9.4 | 8.8; 11.9 | 10.9; 21.5 |
| replication | 0.2; 1.0 | 0.8; 1.6 | 1.4; 5.4 | 3.5; 13.7 |
| the barrier | 0.1; 0.5 | 0.2; 1.0 | 0.3; 2.8 | 0.0; 13.2 |
| **the 27 cores:** computing | 49% | 39% | 49% | 56% |
| in the kernel, which is mostly sending | 20% | 27% | 42% | 44% |
| idle | 31% | 33% | 9% | 0% |
| the busiest thread's share of a core | 97% | 100% | 80% | 34% |
| threads' waits for a core, over their time running | 0.11 | 0.21 | 0.50 | 3.25 |
| CPU in µs; writes, for a checkout | 611; 4.3 | 592; 9.1 | 811; 13.2 | 892; 16.1 |

No time is spent on a disk but the flush's delay.

- **On 80 nodes no core is idle, and the last are last because they queue for a core at each hop.** Every saving goes into smaller batches: writes rose from 13 to 16, and the CPU stayed at what 27 cores have.
  A write costs about 55 µs with the turn that it causes, and a short queue needs about 30 writes. So a cheaper step no longer helps here. Fewer writes do, which is what [logging once](log-once.md) is for.
  At its 13 writes the cores would be about 80% busy, if a write stayed as dear.
- **On three nodes the shard threads are the limit.** They take about half of a checkout's CPU, and 16% of the cores stay idle at the highest rate.

## Other settings, timed on `b50c0255` unless the row says otherwise

Single runs of 6 s, with 4,000 in flight.

| | answered a second | µs |
|---|--:|--:|
| 3 nodes with 2; 3; 5 (the default); 8 shard threads | 33,000; 38,000; 64,000; 54,000 | 326; 355; 344; 434 |
| even keys | 60,000 | 369 |
| 6; 9; 12 nodes | 50,000; 49,000; 52,000 | 405; 346; 404 |
| each request sent to its home's node, with fat link-time optimisation | 71,000 | 312 |

We had guessed that the hot flight's thread limits a large node. Even keys gave no more, so it does not.

On 80 nodes, 10,000 a second already filled the cores: 2,536 µs and 30 writes a checkout, for a p99 of 26 ms. At 20,000 it was 1,325 µs, 19 writes and 105 ms.

**Fat link-time optimisation with one codegen unit** gave 288; 243; 232 µs against 278; 254; 247, in runs of 30 s. That is 6% in the one pair from which the physical host took nothing.
The build took 561 s in place of 136, so it was not taken.
