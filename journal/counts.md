# Counting what a checkout costs

**Problem.** A checkout grew 30% dearer in steps that were each smaller than the noise of a timing. The host has no hardware counters. [The tools](../tools/counts/README.md) count in two ways.

## In the simulator, for CI

10,000 checkouts in one virtual second, with tracing off, since a trace allocates. Allocations are counted only while a node's own code runs, so that the simulator's are left out. A test shows that two runs agree.

The first counts, with the data path of `499d1cdc`:

| for one checkout | 4 shards for each service, on 3 machines | 40 for each, on 12 | 4 shared shards, on 4 | 40 shared, on 40 |
|---|--:|--:|--:|--:|
| messages | 8.3 | 22.8 | 10.0 | 32.9 |
| bytes sent | 8,963 | 10,176 | 8,521 | 9,682 |
| Raft entries, on all replicas | 18.1 | 32.6 | 2.3 | 15.0 |
| bytes logged | 10,984 | 11,538 | 10,047 | 10,711 |
| allocations | 180 | 244 | 134 | 233 |

The ceilings are of the last two, since a new cluster shares its shards.

## On real nodes, by stage

The simulator has no ingress, links, WAL writer or store, which are nearly half of the cost. So three real nodes run under callgrind, which gives instructions, calls and system calls for each call stack.

| try | instructions | allocations | bytes copied | system calls | messages |
|---|--:|--:|--:|--:|--:|
| [without callgrind](hot-path.md), by counters in the code | | 238 | 548,000 | 15 | 7 |
| true clocks, a flush of 100 ms, 100 checkouts in flight | 1,563,000 | hidden by inlining | 828,000 | 1,152 | 29 |
| no link-time optimisation, an idle span subtracted, no reads of the clock | 1,358,000 | 452 | 920,000 | 372 | 40 |
| clocks slowed a hundred times from the start, 600 in flight | 926,000 | 234 | 507,000 | 26 | 7.4 |
| the same, slowed only from the first charge on | 907,000; 1,054,000 | 227; 271 | 500,000; 619,000 | 50; 64 | 6.8; 7.4 |
| **the same, slowed once the cluster is ready** | 935,000 | 234 | 509,000 | 26 | 6.9 |

- **We had expected that subtracting an idle span would take out the timers.** It does, but a turn also ends when its time is up. Under callgrind that is after a message or two, so every cost of a batch was paid for each checkout.
- With the clocks slow from the start, founding the cluster took three minutes of waiting. Slowing them only after the load had begun made the ingress's row vary threefold,
  probably from refusals by a limit that had adapted to the true clock. The tool now fails if a request is refused.
- With six cores the nodes polled, at 350 to 720 system calls a checkout, so the tool keeps to three. With 600 in flight a later build refused requests, so the default is 300.
- The generator's closed loop sets memory aside for its rate and its length. With an hour and the default rate that was 42 GB, and one run was killed for it.
- `libfaketime` was not tried: Rust waits on futexes through `syscall`, with absolute deadlines, which would all have passed.
- Callgrind counts calls and not their arguments. For bytes copied, a preloaded `memcpy` first runs `repe cmpsb` over its source, and each round counts as an instruction. `rep lodsb` crashed, since valgrind runs it once whatever the count.

The two runs whose clocks were slow before the load agree within 1% in the first four columns, on a host with a load of about 100. By stage they differ by up to 6%, and by 19% for the store.
They are not exact, because batches depend on how the host runs the three processes. So CI does not hold them.

The last of those runs. Its build has the protocol of `499d1cdc`, and a first draft of the new ingress and calls:

| stage | instructions | allocations | bytes copied | system calls |
|---|--:|--:|--:|--:|
| steps | 168,000 | 55 | 98,000 | 0.3 |
| workflow | 69,000 | 28 | 36,000 | 0.2 |
| values | 171,000 | 22 | 35,000 | 0.1 |
| leaders settle | 84,000 | 28 | 31,000 | 0.1 |
| followers | 123,000 | 43 | 35,000 | 0.4 |
| store, with no merges | 38,000 | 1 | 8,000 | 1.2 |
| ingress | 81,000 | 19 | 58,000 | 3.2 |
| outside calls | 24,000 | 7 | 8,000 | 3.3 |
| WAL, Raft, barriers | 62,000 | 5 | 52,000 | 3.9 |
| links | 14,000 | 0 | 21,000 | 5.5 |
| the loop | 95,000 | 27 | 123,000 | 4.4 |
| other | 6,000 | 0 | 3,000 | 3.2 |
