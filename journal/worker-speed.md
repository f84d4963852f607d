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
