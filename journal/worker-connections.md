# Workers' connections

**The problem.** Steps, calls and activations each need a worker to be found, kept busy but not flooded, and got round when it dies or hangs. A checkout makes about twelve round trips to workers, and has under 2 ms to spare.

## Where a worker dials

| option | |
|---|---|
| A port of its own | A node's addresses are in the frozen layout, and a cluster file's ports count upward from one base. So it needed a stored field, a migration and a new firewall rule |
| The ingress | A dedicated node has none |
| **The links' port** | Nothing is stored, and its pre-auth pool already bounds strangers. The price: workers' hosts must reach that port, and the accepting node now speaks second |

Only a node knows how its replicas are dealt to threads. One endpoint for each replica would need no such knowledge, but a worker of all services would hold 1,200 connections with 400 shards. Letting each node list its own would
put a merge into every SDK. So a seed asks the other nodes.

## One registry

Steps and workflows were each about to get their own queue, time limits and list of refusals. The registry keeps a request's encoded body and sends that again, which is safe because stale hints fail validation.
It cannot do so for a line's step, which was told of the writes before it, or for an `activate`, or for a call. Those go back to their sender.

- **A stalled worker's step is copied, not moved.** Moving would never let a handler that computes for 150 ms finish. It is copied once, since code that hangs takes each worker that it reaches.
- **Copies may deepen an overload.** With two Python workers for the workflow, 10,000 checkouts a second had 55,049 of 60,000 refused, although those workers had served 5,000 a second.
  Copies and replays are the likely cause: a worker that takes 100 ms over its other connections seems stalled. The cause was not isolated. Copying only toward a worker with prompt pings is written, and waits for a measurement.
- **After a death, a request waits for a fresh pong.** Otherwise two workers that die together count as two deaths, and every open request must run alone.
- **A time limit under a worker that answers pings convicts by itself.** The first design sent such a step `alone`, which would have shut a worker for a minute.
- **A blocked worker ends itself after 15 s.** Nothing else would bring it back.

Left open: requests that run alone take turns, so hundreds of slow handlers that were open at two unrelated deaths are slow to clear. Splitting the suspects into halves would mend that, and needs a new message.

## Speed

32 cores, 8 ms flushes, two workers for each service, single runs of 6 s, with every answer checked. The nodes had three shard threads each, and neither overlapping writes nor polling by utilization yet. Milliseconds to the gateway:

| code | rate | change | p50 | p99 |
|---|--:|---|--:|--:|
| linked | 5,000 | | 10.1 | 13.6 |
| linked | 20,000 | | 10.6 | 13.0 |
| Rust workers | 5,000 | | 12.3 | 16.1 |
| | 10,000 | | 14.1 | 19.0 |
| | 20,000 | | 32.3 | 46.1 |
| | 20,000 | spill over at 2 ms, not 0.5 | 31.1 | 45.6 |
| | 20,000 | five shard threads | 23.8 | 40.5 |
| | 20,000 | 6 machines, 60 shards | 35.5 | 52.8 |
| | 20,000 | 12 machines, 60 shards | 33.9 | 50.7 |
| mixed | 2,000 | | 13.7 | 18.2 |
| | 5,000 | | 14.9 | 21.3 |
| | 5,000 | spill over at 0.1 ms | 15.2 | 24.5 |
| | 5,000 | spill over at 2 ms | 15.5 | 25.1 |
| | 5,000 | three workers each | 14.8 | 21.4 |
| | 5,000 | one thread for each node | 18.3 | 27.1 |
| | 6,000 | all for one flight | 18.1 | 29.3 |
| | 2,000 | fraud awaits 50 ms | 64.6 | 69.2 |

**No rate with workers had a p99 under 15 ms.** The design had reasoned that 10,000 would. It took the linked p99 to be under 12, and it is 13 or more, so the 2.2 ms that workers add to the median are already too many.

The guess that JSON would be the cost was wrong: in a profile of the nodes it is under a tenth, and the kernel is three tenths. What follows is reasoned, and not measured.
A thread writes at the end of a turn and reads at the start of one, so on a busy thread each round trip costs two turns. That makes about 35 turns for a checkout against about 13, and turns grow with the load.

To try next: reading and writing workers' sockets in the middle of a long turn; one frame for neighbouring steps with one key; shared memory for a worker on the same host; short scheduler slices, or cores of their own, for workers.
A run of the last two was void, since the physical host took seven cores from it.

[worker-speed.md](worker-speed.md) goes on from here.
