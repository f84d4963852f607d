# What stands in the way at the edge, and in a burst

After [two](edge.md) [rebuilds](direct-starts.md), HTTP's threads took 34.5 µs of a saturated checkout and calls 23.6, against budgets of 18 and 14. This was a third look. **It gained nothing, and both budgets are missed.**
What the runtime's own code takes is smaller than either gap.

## Where the time is

One profile of a plain release build, with three nodes on four cores of a busy Xeon host and 600 checkouts in flight. Each sample went to the innermost source file that is not of the standard library. The rows are rounded sums of those files.

| HTTP thread | 36 µs | calls' thread | 18 µs |
|---|--:|---|--:|
| `h2`, with `http`, `bytes` and its tables | 11 | kernel: one write, which on loopback also delivers, one read, and polls | 9.5 |
| Skylark's functions, JSON and values | 5 | values, JSON, `httparse` and Skylark's functions | 2 |
| kernel and system calls | 5 | tokio | 1.5 |
| copies and the allocator | 4 | copies and the allocator | 1.5 |
| tokio | 3 | the executor, the client, permits, locks and clocks | 3.5 |
| the ingress, the handle, their locks, and the rest | 8 | | |

`h2`, the application and the kernel are 21 µs, so the ingress would pass its budget with no code of ours at all. [The floor](floor.md) takes 12 µs for the same calls on `httparse`, with no time limit, pool or containment.
In a flood, where every batch is large and the answer is a refusal, a request still takes 20 µs with no link-time optimisation.

## What was tried

No build here had link-time optimisation. A *pair* is two clusters on the same cores at once, and a ratio is the HTTP thread's time over the shard threads'.

| change | result |
|---|---|
| [A start is posted at once](direct-starts.patch), with no task-local and a smaller future | 0.299 against 0.300, in one pair. Not kept. |
| Both threads' turns begin at least 0.5 ms apart, at the highest rate on 27 quiet cores | HTTP took 43.8, 44.9 and 42.6 µs, against 43.2, 44.1 and 43.5. The rate was 63,000 to 67,000, against 56,000 to 68,000. Not kept. |
| The generator sends no follow-ups | 0.265 against 0.294, in one pair. So the tenth that follows up costs a tenth, and a short cut for reads has little to gain. It was not built. |

**A wrong guess: that wake-ups are what is left.** At the highest rate a wake-up already serves seven requests, and the thread takes no less than it did here for three, though on another machine.

On a light node, with 1,100 checkouts a second on three nodes, HTTP took 162 µs and calls 70, for 2.2 and 1.9 wake-ups. About three quarters of it was user code, with the same flat profile. So running that code on the shard's thread would save little.

## Other traffic

One run each, of two clusters at a time. Figures are µs for each charge, so those of sell-outs also carry the checkouts that were never charged.

| | HTTP | calls | shard threads | HTTP over shard threads |
|---|--:|--:|--:|--:|
| the usual traffic | 46 | 22 | 157 | 0.29 |
| TLS | 47 | 21 | 155 | 0.30 |
| HTTP/1.1 | 52 | 21 | 146 | 0.36 |
| every card declined | 50 | 23 | 233 | 0.22 |
| sell-outs | 69 | 25 | 244 | 0.28 |

HTTP/1.1 has the edge's one gap, of about a fifth. It needs a read and a write for each request, and nothing was changed. A declined card costs half as much again, nearly all of it on the shard threads.

## Bursts

`--bursts` sends four times the rate for a quarter of a second. A cluster that answers *H* a second then has (4 × rate − *H*) / 4 checkouts waiting, and the last waits for that many over *H* seconds.
The burst holds 8% of all checkouts, so the p99 is about seven eighths of that wait, and 11 ms.

Three nodes ran on 27 quiet cores, once at each rate. Each row's *H* is from the run just before it, with 4,000 in flight.

| rate | the burst | *H* | p99 of a plain queue, in ms | measured |
|--:|--:|--:|--:|--:|
| 20,000 | 80,000 | 56,000 to 64,000 | 66 to 105 | 89 |
| 25,000 | 100,000 | 63,000 | 139 | 150 |
| 30,000 | 120,000 | 68,000 | 178 | 315 |
| 30,000, [a plain release build](full-size-4.md) | 120,000 | 81,000 | 116 | 137 to 160 |

**The p99 is mostly the backlog itself.** Nobody was refused. All else adds 20 to 45 ms in the release build, and the run of 315 ms is not explained.
A p99 of 25 ms needs an *H* of 113,000. No order of service gets round that: the excess is 9,700 checkouts, and only 3,500 of them may be late.
