# Following the profile

The goal was 0.22 ms of CPU for a checkout at the highest rate, from 0.42. **It was not reached.** This page covers what lies outside the node's threads, links and log.

The profile is flat. In a saturated cluster, no function of ours has 2% of the samples, and most of the hot instructions are cache misses: a checkout's data lives for a flush or two, and is cold when it is next touched.

| share of the nodes' samples | before | after |
|---|--:|--:|
| HTTP/2 and routes, with their TCP | 18% | 19% |
| handlers, with their JSON and its checks | 12% | 11% |
| followers applying | 11% | 10% |
| calls to the gateway, with their TCP | 9% | 10% |
| leaders settling | 7% | 7% |
| checkpoints, before any merge | 6.5% | 4.1% |
| allocation, across all rows | 10% | 5% |
| `memmove`, across all rows | 8% | 8% |

Compressing merged runs adds about 2% later on.

## Allocation

`_mi_page_malloc_zero` alone had 7%. mimalloc hands out a page's older free blocks before one that was just freed. `ThreadCached` puts a small last-in, first-out list for each size in front of it.

| CPU ms a checkout, saturated | without | with |
|---|--:|--:|
| five cores of a busy host, in turns | 0.377; 0.369 | 0.323; 0.314 |
| three cores each, at the same time, swapping cores | 0.411; 0.394; 0.403; 0.408 | 0.364; 0.337; 0.375; 0.402 |
| eight cores of an otherwise idle virtual machine, in turns | 0.368; 0.280; 0.362 | 0.395; 0.292; 0.355 |

The last row shows no gain, but the same build varies by a third there. Counting the samples in `serde_json` as a yardstick, the first row's gain is only 2 to 4%. We believe about 5%.
The build before the new tables gave 0.391, 0.350 and 0.335 in the last row's turns.

## A profile-guided build

A script, since replaced by `tools/scripts/build-profiled`, built with one codegen unit, and with the counts of 15 s of Skylark's load. The load that we measured it on is of the same kind.

| CPU ms a checkout, saturated | release | guided |
|---|--:|--:|
| three cores each, at the same time, swapping cores | 0.420; 0.367; 0.398; 0.352 | 0.335; 0.280; 0.322; 0.296 |

That is 16 to 24%, the largest gain here. It is not the default, because a profile fits only one commit and one compiler. It was not measured on 32 cores.
Counters that are mapped to their files could not be merged, so the script has the nodes end by `exit`.

## Memory

We had guessed at the store's filters and cache. A sampling heap profiler, at 9,000 checkouts a second, found only 98 to 143 MB alive in nodes of 540 to 570 MB.
About 45% of that was Raft's logs, 30% changed and cached rows, and under 5% filters.

The rest was the allocator's. A busy node backs its whole heap with memory and gives nothing back, so it stays at its highest mark. A map of the heap also showed dozens of nearly empty pages of 4 MiB:
mimalloc keeps one for each thread and each size from 84 to 512 KiB. `.cargo/config.toml` now builds it without those.

| MB, three nodes together | with large pages | without |
|---|--:|--:|
| 24 cores, 3,000 a second | 1,308; 1,245 | 901 |
| three cores, overloaded, at the same time | 912; 874; 869; 863 | 668; 725; 789; 685 |
| CPU ms in those runs | 0.444; 0.450; 0.376; 0.474 | 0.522; 0.340; 0.375; 0.313 |

## The generator and the gateway

Half of a sending thread's time was one wake-up and one write for each request. Above 16,000 a second it now sends every quarter of a millisecond, and the gateway writes its log once for calls that come together.
One thread sent 45,000 a second at 18 µs each, of which most were refused, and the gateway took 16 µs for a charge. They had taken 49 and 20 at lower rates.

On five cores the generator offers 150,000 a second, 4 ms late at the p99, in six runs of six. Before, it was 1 ms late in two runs and 471 in the third, at the same 25 µs: threads that are short of cores batch by themselves.
If the cluster answered all of those, the two would need a little over the five cores.

## Where that leaves 150,000 a second offered

On 32 cores, for 5 s. The CPU includes the refusals.

| | answered a second, thousands | CPU ms for each |
|---|--:|--:|
| before | 21; 32; 28 | 0.86; 0.56; 0.63 |
| the new tables, changed rows walked in order, and the batching generator, not timed apart | 49; 41; 41 | 0.41; 0.49; 0.48 |
| also `ThreadCached` | 41; 44; 50 | 0.49; 0.45; 0.41 |
| `448e9e27`, with overlapping flushes and 57 shards | 47; 49 | 0.48; 0.48 |

In one run of each row, some requests got neither an answer nor a refusal: 30%, 2%, 2% and 10%. We did not find out whether those timed out, or met the generator's limit on open requests.

## Not tried

| | at most |
|---|--:|
| our own HTTP/1.1 client for the gateway | 3% |
| no round trips to check values, which guard against wrong answers | 5% |
| a queue for dedup records in place of a tree. They pile up only under overload | 2% |
| prefetching rows as a checkpoint writes them | 1% |
