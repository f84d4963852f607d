# Workers at 20,000 a second, and their queued calls

**The goal was missed, and only the fourth thread was kept.** Figures are p50 / p99 in milliseconds to the gateway. Each is one run of 3 s on a quiet 32-core machine, most with every round trip and turn being timed. Every answer was checked.

## Rust: the shard threads are full

| at 20,000 a second | p50 / p99 | shard threads at work |
|---|---|---|
| linked code | 10.7 / 13.1 | 48 to 72% |
| the default: three threads a node | 488 / refused | 93 to 100% |
| four | 27.7 / 48.1 | 86 to 98% |
| five | 27.0 / 56.0 | 73 to 95%, and waiting for cores |
| five, with the pollers pinned to five cores; to four | 21.5 / 196; 21.1 / 52.9 | 63 to 98%; 54 to 83% |
| five, with sleeping workers on four cores | 504 / 1,055 | |
| five, with four workers that each hold every service | 17.9 / 25.6 | 64 to 100% |

We guessed that ten pollers waste the cores that the nodes need. Packing them only moved the queue to `payment`, which needs more than a core. At 15,000, four threads and pinned pollers had 13.4 / 16.8.
A shard thread's profile is flat: decoding replies takes 9%, writing to workers 5%, hints 4%, and `memmove` 8% from many callers. So no layout meets the goal. It needs fewer requests or cheaper steps.

## Python and TypeScript: rare stalls

At 5,000 a second, two runs had 11.6 / 14.8 and, over 8 s, 11.3 / 15.4. Pinning gave 11.3 / 15.8.

One flight at 6,000 had 12.6 / 69, and 12.3 / 62 when pinned. Most tenths of a second had a p99 of 14 to 18, but one had 97, at the same moment in both runs, and only `payment`'s calls were slow.
The suspect is Linux doubling that process's table of descriptors as it opens connections. In a bare Node process, each doubling from 256 on took 19 to 30 ms. Rust programs already grow the table as they start.

[The patch](workers-at-twenty-thousand.patch) does that in TypeScript, and gives nodes four threads beside Rust workers. Its only runs were on a host that stole 9 to 59 s from each, so its gain is not known.

## Calls closed by a crash while the gateway is away

These had never left. Each worker held 16 in `queued`, their intents were durable, and only the dead processes knew that nothing had been sent.
Now a worker with no call past its queue stops at four, and the node holds intents back after the second `busy`. A limit of four at all times could starve a pool, which is why it depends on the other calls.

The gateway refused connections for 3 s at 160 checkouts a second. Then `payment`'s leader and workers were killed.

| closed | before | after |
|---|---|---|
| linked | 17 | unchanged code |
| Rust workers | 41, 41, 37, 40 | 13, 18, 12 |
| mixed workers | 14, 23, 23, 16 | 18, 17, 15 |

Closing none would need a leader to log that it withdraws an intent, and later log another for that step. An incarnation logs only one, and the rules on who may call rest on that.

## CPU at saturation, before release 0.2.0

`skylark load --in-flight 300`, with the cluster, its workers and the load on two cores of a host whose load was over 100. Each process's CPU time over 8 s is divided by the charges in them, so refused checkouts and changes of price are in it.
These are µs a charge, from three runs of each build by turns, with plain release builds and no msgspec. A service has one step in a checkout.

| | `499d1cdc` | now |
|---|---|---|
| mixed: all | 2,072, 1,991, 1,714 | 1,125, 1,375, 1,334 |
| of that, the nodes | 657, 618, 562 | 349, 414, 414 |
| the workflow, in Python | 433, 398, 381 | 250, 301, 300 |
| `fraud`, in Python | 125, 126, 112 | 57, 68, 70 |
| `cart`, in TypeScript | 51, 55, 41 | 34, 44, 40 |
| Rust: all | 652, 632, 657 | 438, 412, 492 |
| of that, the nodes | 479, 467, 482 | 314, 296, 353 |
| `fraud` | 11, 10, 11 | 7, 7, 8 |
| linked | | 176, 162, 192 |

Nothing was changed after this, since both profiles are flat. In the nodes, `memmove` has 7% and no other function over 1.4%. In the Python workflow, writing JSON has 7% and no other function over 5%.
Workers nearly double the nodes' own cost. These runs say nothing of the goals' latencies.
