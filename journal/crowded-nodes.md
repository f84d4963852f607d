# Crowded nodes

With 400 shards on 12 nodes of one host, 30,000 checkouts a second should have a p99 under 15 ms. [Small changes](threads-under-load.md) had left it at 38 to 145.
**The goal was missed again, and by more:** the p99 is now 220 to 289. The changes here help. Other changes of the same days, or a slower machine, cost more.

Figures are p50 / p99 in milliseconds to the gateway, from single runs of 4 s of `tools/scripts/measure-host` on 32-core virtual machines. Every answer was right. A star marks a run from which the physical host took over 1.5 s.
There were three rounds, on three machines. The second lost 20 to 54 s in each of its 26 runs, and showed nothing. [The patch](crowded-nodes.patch), against `d4b8f0f6`, has the scripts, the switches and all that was not kept.

## The budget

A node's main thread has 400 µs for each checkout. This is where they went on `8f5a56b7`, at 2.3 to 3.6 writes a checkout:

| | µs |
|---|--:|
| steps: handlers with their JSON, and logging them | 116 |
| the workflow, with its barriers | 58 |
| settling, and the leaders' other upkeep | 40 |
| Raft, and encoding and passing on all messages | about 90 |
| sockets | 20 to 41 |
| waking other threads | 14 |

A write and its read cost 11 to 13 µs, where we had inferred 20 to 25. Bare programs took 11 over TCP, 5 over UDP and 4 over Unix sockets, and 8 more to wake the reader. Turns stay short only if there is time for about ten writes a checkout, or 130 µs.
That leaves 270 for everything else, and the node with the popular flight runs about 40% more steps than the others. So **the work itself fills the thread,** and that node's turns last 4 ms while the others' last one.

| on that build | |
|---|---|
| as it was | 24.7 / 49.1; 33.7 / 82.6 |
| with evenly spread keys | 23.2 / 32.5 |
| with 120 shards | 17.2 / 24.9 |
| at 20,000 a second | 14.8 / 18.5 |

The last row is about what a thread would give that needed a third less time for everything. So even that would not do.

## What was kept

| change | without | with |
|---|---|---|
| One message for a peer's appends and one for its acknowledgements. A replica is followed up only after the acknowledgement that commits, and notices are shown only to leaders that wait. | 111 / 943; 160 / refused* | 89 / 289; 53 / 220* |
| the same, paired | 31.4 messages a checkout | 11.0, and 0 to 1% less CPU on the main thread |
| a profile-guided build (`tools/scripts/build-profiled`), paired | 0.90; 0.87; 0.95 ms of CPU | 0.77; 0.72; 0.78 |
| [sharing writes while packets queue](packets.md#sharing-writes-with-no-setting), on [80 machines](real-machines.md#does-throughput-grow-in-step-now-that-work-shares-writes) | 289,000 a second | 322,000 |

A *pair* is two clusters of three nodes that ran at the same time on seven cores, with a turn every 0.5 ms. The plain build of a pair had frame pointers, which the profile-guided one lacked.
That build has not been run on 12 nodes. It is not the default, since it takes two builds, a cluster and `llvm-profdata`.

We had expected the batches to save 50 µs of the 400. The pairs say 5, and the 12 nodes gain more than that suggests because they are at the edge of saturation. The profile is flat: apart from `memmove`, no function of ours has 2%.

Each part of a batch goes through the same code as a lone message. A table of its own for followers' appends would have saved visiting each replica, but would have been a second copy of the rules on acknowledging.

## What it has come to

On `d4b8f0f6`, which also keeps each run's history:

| nodes | `8f5a56b7`, on the first machine | `d4b8f0f6`, on the third |
|---|---|---|
| 12 | 24.7 / 49.1; 33.7 / 82.6 | 89 / 289; 53 / 220* |
| 24 | 26.2 / 60.7 | 159, and 3% refused* |
| 80, at 10,000 a second | 15.8 / 23.4 | 44 / 95* |
| 80, at 30,000 | 307, and 24% refused | 382, and 30% refused* |

The two builds never ran on one machine, so we cannot say how much of that is the machine. But the HTTP thread took 106 and 109 µs a checkout on the two, while the thread that applies followers' entries went from 31 to 35 µs to 45 to 49.
So we suspect the added rows of histories and labels. We have not bisected it.

Later the two sides ran in turns on one quiet machine, four times each. `cf01327a` gave 26.5 / 61; 25.0 / 49; 21.3 / 30; 22.4 / 32. `3f452633` gave 26.3 / 40; 25.5 / 66; 24.6 / 97; 26.9 / 39, with 4% less CPU.
So the collapse did not show again. The median is about 2 ms higher, which is within the spread.

## What was not kept

| | |
|---|---|
| Ticks and sweeps after a turn's writes | 25.2 / 66.1 for 25.1 / 61.0. |
| Outside answers and responses too | 30.3 / 83.1* for 33.7 / 82.6. A saturated thread gains nothing from the order of its work. |
| Notices wait 0.7 ms at most, in place of four turns | 21.6 / 34.0 once, against 23 to 30 for its neighbours. Its two other runs were starred. The last step's notice has no slack at all, so this is worth trying again. |
| A thread that makes a turn's writes, if there are three or more | 103 and 94*, both with 5% refused, for 89 and 53*. A saturated thread spends 2 to 5% of its time on writes, so there was nothing to take from it. |
| Homes on a second thread | 103 / 383*, with 8.6 s stolen. Single threads that lost as much had 129 to 134, and refused 1 to 8%. It too is worth a quiet run. |
| Two cores for each node, pinned | 29.5 / 103. |
| Polling without yielding; with short time slices too | 23.4 / 73.0; 23.7 / 35.0. The main threads hardly wait for a core. |
| 80 nodes: a turn every 0.4 ms at most | 17.7 / 26.5 for 15.8 / 23.4, at the same CPU. |
| 80 nodes: four flushes in flight, and notices that wait 2 ms | 17.4 / 29.7, with 27.7 writes for 31.7. |

UDP would halve the sockets' cost, but needs its own encryption and resending. Unix sockets would let no packet filter cut a machine off.

The first profile-guided build was 8% *slower*. A node ends without running exit hooks, so it had probably written no counts, and its code was taken for cold. The counts are now mapped to a file.

## Where we would go on

A step takes about 10 µs, and a checkout has twelve actions. Those must halve, or the node with the popular key must be able to take a second thread or shed leaders. Until then nothing that is done to Raft or the links shows.
