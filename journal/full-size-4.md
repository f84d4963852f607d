# Where the time goes, with a core for each node and chains logged once

**A checkout costs 203 to 227 µs, against a budget of 150. On 80 nodes of one host the p99 is 67 to 100 ms, or 43 to 98 with chains logged once, against a target of 15. No goal is met in all three runs.**

`d896e48a` and `e5918fb7` took turns, three runs each, on a virtual machine of 32 EPYC cores that ran nothing else. Both had the new build's generator. The method and the limit are those of [the last table](full-size-3.md).
The saturated row lasts a minute, and the others 6 to 10 s. Every answer was right, no row had an election, and only the row at 100,000 a second had refusals. The books were not read, and no real machines were used.

**The physical host took more from the old build, which flatters the new one.** It took up to 2, 11 and 7% of the cores in a row of the old build's three runs, and up to 4, 3 and 1% in the new build's. † marks 3% or more. The first pair is the fairest.

| every run, in order | `d896e48a` | now | the limit, on other days | goal |
|---|---|---|---|--:|
| µs a checkout, saturated on four cores | 222; 210; 248 | **203; 205; 222** | 45 | 150 |
| most answered a second on 27 cores, in thousands | 81; 68†; 71 | 81†; 82; 81 | 371 to 432 | 150 |
| their p99 in ms, with 4,000 in flight | 47; 52†; 62 | 43†; 42; 50 | | 100 |
| 3 nodes at 30,000 a second: p99 | 14.2; 22.4†; 16.2 | 15.7; 13.1; 13.5 | 10.1 | 11.5 |
| at 100,000: refused, of 600,000 | 19; 25†; 39%† | 16; 26†; 22% | | none |
| their p50 | 437; 424†; 441† | 426; 483†; 443 | | |
| bursts: p99 | 153; 180†; 259† | 160; 137; 150 | | 25 |
| 400 instances on 12 nodes: p99 | 15.3; 19.9†; 18.5 | 14.4; 13.0; 17.8 | 10.1 | 12 |
| on 24 nodes | 27.0; 32.6; 44.7† | 15.4; 14.3; 18.1 | 10.4 | 12 |
| the same, logged once | | 16.8; 11.9; 19.7 | | 12 |
| **on 80 nodes** | 93; 101; 168 | **72; 67; 100** | 15 to 21 | 15 |
| their p50 | 49; 49; 77 | 38; 33; 47 | 12 | |
| on 80 nodes, logged once: p99 | | **43; 44; 98** | | 15 |
| their p50 | | 24; 23; 37 | | |

- **A saturated checkout fell by 9, 2 and 10% in the three pairs.** The two builds' ranges overlap, and the host stole nothing from that row. On a second machine the new build took 227 and 217 µs.
- **On 12 and 24 nodes the gain comes from [a core for each node](a-core-for-each-node.md) of a shared host. It does not apply to real machines,** where a node has its cores anyway. Polling raised the CPU on 12 nodes from about 590 µs to 820.
- Three nodes, bursts and the highest rate show no gain in the first pair. An overload took 4.4 to 5.4 GB, against 3.7 to 4.3.
- The third pair was the slowest on four cores and on 80 nodes, with at most 2% stolen there. The host's speed probably changed, which was not measured.

## By stage

Two profiles of 60 s of the new build, by [`tools/counts/profile`](../tools/counts/README.md#in-microseconds), on that second machine. Its host took almost nothing.

| µs a checkout | two runs | budget |
|---|--:|--:|
| steps | 30.3; 29.3 | 22 |
| leaders settle‡ | 3.4; 3.2 | 5 |
| followers | 14.8; 14.9 | 15 |
| store | 19.9; 19.1 | 17 |
| workflow | 19.5; 20.2 | 16 |
| values | 8.7; 9.1 | 8 |
| outside calls | 23.6; 23.6 | 14 |
| ingress‡ | 92.4; 91.0 | 18 |
| WAL, Raft and barriers‡ | 3.9; 4.0 | 12 |
| links‡ | 3.7; 3.8 | 8 |
| the loop‡ | 4.4; 4.3 | 15 |
| other | 1.6; 0.7 | |
| **all** | **226; 223** | **150** |
| the five rows marked ‡, together | 108; 106 | 58 |

‡ **Do not trust these five rows apart.** HTTP's threads took only 34.5 µs, and [the last profile](cost-by-stage.md), without link-time optimisation, gave these stages 12, 44, 11, 17 and 17.
So the profiler probably gives about 50 µs of the shards' threads to the ingress in this build, and steps and the workflow may have lost some too. We have not found which frame misleads it.

By thread, which needs no call stacks: 130 and 129 µs on the shards' threads, 34.5 for HTTP, 23 for calls, 16 on the followers' threads, and 22 and 21 in the store and the rest.

## Phases, in the first run of the new build

| ms at 30,000 a second | 3 nodes | 12 | 24 | 24, logged once | 80 | 80, logged once |
|---|---|---|---|---|---|---|
| request to gateway: half; 90%; 99% | 11.0; 12.1; 15.7 | 11.1; 12.1; 14.4 | 11.7; 13.2; 15.4 | 10.9; 12.0; 16.8 | 38; 54; 72 | 24; 33; 43 |
| the hops: half; 99% | 1.0; 3.0 | 1.2; 3.0 | 1.4; 2.9 | 1.3; 3.2 | 17; 48 | 8.1; 23 |
| the flush | 9.0; 9.6 | 8.9; 14.4 | 8.6; 9.3 | 8.8; 9.7 | 10.0; 18.9 | 11.1; 15.7 |
| replication | 0.1; 0.9 | 0.3; 1.1 | 0.6; 1.5 | 0.0; 1.0 | 3.3; 13.0 | 0.0; 6.7 |
| the barrier | 0.1; 0.4 | 0.1; 0.7 | 0.1; 0.5 | 0.0; 0.0 | 0.0; 19.9 | 0.0; 0.0 |
| **the 27 cores:** computing, with polling | 46% | 56% | 50% | 55% | 53% | 56% |
| in the kernel, which is mostly sending | 19% | 35% | 42% | 41% | 46% | 43% |
| idle | 34% | 8% | 7% | 4% | 1% | 1% |
| stolen by the host | 1% | 0% | 1% | 0% | 0% | 0% |
| the busiest thread's share of a core | 97% | 99% | 85% | 84% | 34% | 39% |
| threads' waits for a core, over their time running | 0.07 | 0.31 | 0.64 | 0.60 | 3.25 | 2.96 |
| CPU in µs; writes, for a checkout | 586; 4.2 | 820; 11.5 | 834; 15.7 | 852; 10.9 | 886; 16.3 | 880; 12.3 |

No time is spent on a disk but the flush's delay.

- **On 80 nodes the last are last because they queue for a core at each hop.** Logging once saves a quarter of the writes, and the barrier's wait. We had expected it to leave a fifth of the cores idle, and it leaves 1 to 2%.
- **On 3 to 24 nodes the flush is most of the median, and the tail is mostly in the hops.** Their p99 was 1.7 to 6.0 ms, and 13.6 in the worst run that logged once. In one run each on 12 and 24 nodes the flush's p99 was 14.4 ms, which is not explained.
- **At the highest rate the shard threads are the limit.** The busiest takes 94 to 97% of a core, while 17 to 20% of the cores stay idle.

## Other measurements, on the second machine

| every run, in order | |
|---|---|
| µs a saturated checkout, in two pairs of 60 s: followers apply | 227; 217 |
| with `--log-only-followers` | 202; 210 |
| [questions](../docs/coding/questions.md#speed) at 5,000 a second for 20 s: p50 | 14.6; 14.6; 14.8 |
| their p99, against a goal of 15 | 20.4; 20.0; 20.9 |
| 1,000 [streams](../docs/coding/streams.md#speed) for 10 s: p50 | 10.1; 9.9; 10.4 |
| their p99 | 15.0; 15.5; 16.3 |

**10,000 streams failed in both runs.** One ended with an error whose text was not kept. The other was stopped after 40 s, which is twice what it should take.
