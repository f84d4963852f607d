# Workers' speed

**The problem.** With the code in workers, no rate had a p99 under 15 ms to the gateway. The goals were 20,000 checkouts a second in Rust, and 5,000 in Python and TypeScript.

Figures are p50 / p99 in milliseconds, from a 32-core virtual machine on which the cluster has 27. Every answer was checked. [The trials' patch](worker-speed.patch) has the script and its switches.

## Where the time went

These runs had flushes at a fixed spacing, to leave the pacer out.

| | Rust, 20,000 a second | mixed, 5,000 | mixed, 2,000 |
|---|--:|--:|--:|
| p50 / p99 | 27.0 / 53.0 | 18.5 / 28.5 | 14.0 / 20.5 |
| requests for each checkout | 12.2 | 12.9 | 12.0 |
| reads that no hint answered | 0.16 | 0.18 | 0.16 |
| conflicts | 0.009 | 0.002 | 0 |
| a request's mean round trip, µs | 720 to 1,640 | 350 to 3,400 | 300 to 860 |
| cores in use | 23.9 | 19.2 | 12.1 |
| of those, by workers | 6.5 | 8.3 | 3.9 |
| CPU of the `cart` worker for a step, µs | 24 | 100 | 130 |
| of `seat-hold` | 30 | 210 | 235 |
| of the workflow, for a checkout | 56 | 340 | 400 |
| of `payment` | 70 | 380 | 400 |

- **The protocol was not the cost.** Twelve requests is the least, the shard's thread has the socket, and hints and validation work. All 6,000 a second on one flight had 0.006 conflicts for each checkout.
- **Sleeping was.** The same Python step takes 48 µs in a loop. A worker that sleeps between requests wakes with cold caches, and waking it costs the node too: writes to workers were a fifth of a shard thread's time.
- **At 20,000 a second the host is full.** A turn of a shard's thread takes about 0.4 ms, and a round trip waits for two.
- **JSON** was a tenth of a shard thread, and the proxy's further actions about 7%.

**The roofline.** A bare round trip between two polling processes takes 16 µs over loopback TCP, and 7 over a Unix socket, in which a write takes 6.7 and 1.5. So the nine before a charge need cost only their code: about 0.3 ms in Rust, and 0.6 mixed.

## What each change gained

Single runs of 3 s on one quiet machine, with the change behind a switch. The same mixed variant's p99 ranged from 16.7 to 20.1, so trust the medians.

| change | load | without | with |
|---|---|---|---|
| Workers poll, and use Unix sockets | Rust, 10,000 | 12.6 / 16.2 | 11.5 / 15.3 |
| | mixed, 5,000 | 13.0 / 17.9 | 11.7 / 20.1; 11.5 / 16.8; 11.3 / 16.7 |
| Of that, the Unix socket | Rust, 10,000 | 11.3 / 14.1 | 11.5 / 15.3, while each round trip was being timed |
| | mixed, 5,000 | 12.1 / 16.2 | the same three |
| Three threads for a node in place of four, which leaves 19 pollers for 22 | Rust, 10,000 | 11.5 / 15.3 | 11.4 / 13.8 |
| 22 for 25 | mixed, 5,000 | 11.8 / 20.2 | the same three |
| Fewer threads and a third workflow worker, with none polling | mixed, 5,000 | 13.2 / 18.1 | 13.0 / 17.9 |
| Shard threads poll from 3% of load and for 1 ms. We kept 9% | fraud awaits 50 ms, 2,000 | 62.0 / 66.8; 61.8 / 66.9 | 60.8 / 64.5 |
| Node collects on one thread, in a young generation of 1 MiB | mixed, 5,000 | the same three | 11.4 / 15.4 |

So the Unix socket shows a gain only for the slower languages. These were measured in other ways:

| change | without | with |
|---|---|---|
| Python: dataclasses are converted by generated code. Instructions for a step; for a checkout | 355,000; 634,000 | 314,000; 546,000 |
| Python: a step begins, and its reply is written, in the turn that read it; one JSON encoder; smaller things | 314,000; 546,000 | 284,000; 494,000 |
| Python: a threshold of 10,000 for the collector. The workflow's collections in 25,000 checkouts, each of 0.4 to 9 ms | about 900 | 7 |
| Python: a failed wait lets its future go. Objects that a refused checkout leaves in cycles | 36 | 0 |
| TypeScript: Skylark's own HTTP client for `node:http`, and one buffer for all reads. CPU of sleeping `payment` workers for a checkout, on two machines | 380 µs | 190 |
| Plain values are screened, and not parsed. Checking steps' inputs, as a share of a shard thread | 3.4% | under 2% |
| Requests are hedged only toward a prompt worker. Mixed, under overload, with all the other changes | 8,000 offered: about 2,600 served | 20,000 offered: 12,600 or more |
| Intents wait while workers answer `busy`. Payments closed when a node dies in a gateway's outage, of 2,100. Linked code has 17 | Rust 752, mixed 667 | 47, 48 |

In two mixed runs at 5,000, most tenths of a second had a p99 of 13 to 15, and a few had over 20. We take those for collections, but no timed run has the two changes to Python's.

Not measured alone: spreading threads evenly over workers, writing to workers after a turn's envelopes, and fetching a hint's cold row. A class in place of each TypeScript call's getters changed a scavenge only from 0.94 to 0.87 ms, on a crowded host.

## What was not kept

| | |
|---|---|
| **Six Rust workers that each hold all ten services** | 10.7 / 12.5 at 10,000, and 13.8 / 18.1 at 20,000, where a process for each service has 23.0 / 70.3. A turn makes one write, and six pollers leave the nodes their five threads. It is the better layout for one team. Skylark's teams deploy apart, so it is only in the patch. |
| Every worker polls, with the nodes' usual five threads | 60 / 145 for 21 / 35, mixed at 5,000, on a host that was losing cores. Each spare that got a little work began to poll too. So only some workers poll, and they say so in `hello`. |
| Short scheduler slices for workers; for shard threads too | 32 / 62 and 30 / 47, for 27 / 53 |
| No polling in the nodes | 41 / 70, with two cores stolen |
| An idle-class spinner on every core, so that none halts | 80 / 133. A thread that yields hands its core to the spinner. |
| Pinning each poller to a core | 11.3 / 15.6, mixed at 5,000: perhaps a gain. Two clusters on a host would pick the same cores. |
| Python writes after every two replies | 11.4 / 15.7, within the noise |
| Three more Python pollers, for one flight at 6,000 | 13.0 / 21.6, for 12.4 / 19.7 and 12.9 / 23.0 |

## Wrong guesses

- That codecs were most of a Python step. Generated code took off an eighth. The rest is spread evenly over asyncio, JSON and the handler.
- That two refusals in a row prove a standing queue. Opening connections in a burst can cause those, so the hold now grows with the time that a worker has been busy.
- That wrapping the pause between two attempts to connect in `queued` was enough. The queue looked short during each attempt, and 262 payments were still closed.

## What is left

- **20,000 a second needs less CPU everywhere.** The cluster then uses 25 of its 27 cores. What workers add is about a third of a shard thread's time, and no part of that but decoding replies, at 7%, is large.
  Shared memory would now save only the system calls. An effect's answer and its record in one request would save a twelfth of the requests.
- **One flight** has its seats and its prices on one thread, which then runs 12,000 remote steps a second beside a home.
