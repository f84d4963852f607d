# Light nodes on a crowded host

**Problem.** 80 nodes on 27 cores should take 30,000 checkouts a second with a p99 of 15 ms to the gateway, logging once. They had 37 to 44, and [the floor](floor.md) has 13.7.

**Verdict: the target is missed, and no change of threads, timers or sockets comes near it.** One change is kept: a busy thread in a crowd yields before it sleeps, which read 20.8 / 35.0 ms for about 25 / 44 in one series.
In [whole runs](full-size-5.md#the-two-gains-of-a-shared-host-apart) it lowered the median by 3 to 18%, and the p99 in two of three. It gains nothing on real machines, where a node has its cores anyway.

## How it was measured

One cluster ran at a fixed rate while its variants took turns, about a second each, in rounds that went forwards and backwards. [The patch](light-nodes.patch) has the switches and the script, and applies to `69579926`.
A figure is the median, over quarters of a second, of the p50 / p99 in ms. **That flatters the p99 of a whole run,** and a variant inherits the queue of the one before. Builds had no link-time optimisation. Every answer was right, though the worst variants had refusals. The books were not read.

The *small* host had 18 nodes on 6 Xeon cores, beside compilers. The *large* one had 80 nodes on 27 EPYC cores. Neither has hardware counters, so instructions and misses were not counted.

## Row by row against the floor

The small host, logging once, at 5,000 a second. Single runs, counted by the kernel's tracepoints.

| for a checkout | Tidewater | the floor |
|---|--:|--:|
| writes to sockets | 14.8 | 13.2 |
| reads of sockets | 14.4 | 13.1 |
| turns: waits of the main thread | 9.4 | 14.5 |
| waits of the threads for HTTP and calls | 3.3 | none |
| writes and futex calls that wake a thread of the same node | 3.7 | none |
| calls for the WAL and its witness | 3.6 | 4.0 |
| **all system calls** | **50** | **45** |
| context switches; moves to another core | 10.1; 1.9 | 13.2; 5.5 |
| timers started | 12.1 | 13.0 |
| KB logged, in three copies | 17 to 18 | 5.2 |
| **CPU in µs** | **905 to 1,130** | **473** |
| p50 / p99 | 12.1 / 17.7 | 8.9 / 9.5 |

The CPU's range is of three runs. **We ask as much of the kernel as the floor does. The difference is user code,** and it is spread evenly. With 24 nodes on those cores, the shares of all samples were:

| | % |
|---|--:|
| steps with their handlers, the workflow and barriers | about 30 |
| writing and reading sockets of links, with the kernel | 12 |
| HTTP | 14 |
| encoding, decoding and queueing messages | 8 |
| Raft, the WAL and settling | about 13 |
| sleeping and waking the main thread | 5 |
| outside calls | 5 |
| followers and the store | 4 |
| waking HTTP and calls | 1 |

So the hand-offs, which we had taken for the main suspect, are a few percent. Running HTTP on the main thread was not built for that reason.

## The large host

| logging once, on one cluster | p50 / p99 | µs: main, HTTP, calls | main threads' switches |
|---|---|---|--:|
| as it was, at the series' two ends | 29.8 / 57.8 | 655, 144, 44 | 2.1 |
| six variants below that changed no cost, as a fairer baseline | 24.9 to 25.6 / 43.9 to 46.0 | | |
| **the main thread yields for 0.2 ms before it sleeps (kept)** | **20.8 / 35.0** | 673, 138, 48 | 9.2 |
| chains, requests and responses go by UDP, which halves the packets | 21.0 / 35.5 | 656, 148, 49 | 2.4 |
| turns begin at least 0.3 ms apart | 22.9 / 39.0 | 658, 147, 48 | 2.3 |
| work never waits for a congested link's gap | 23.3 / 40.5 | 661, 143, 47 | 2.1 |
| timers may be 0.1 ms late | 23.5 / 40.8 | 664, 143, 46 | 2.2 |
| responses wait up to 3 ms for the HTTP thread to wake anyway | 23.7 / 41.5 | 673, 131, 48 | 2.2 |
| responses cross every 5 ms, in place of 1 | 24.9 / 44.0 | 673, 135, 47 | 2.1 |
| calls' answers wake nobody; are taken every 4 ms; both | 24.9 / 43.9; 25.6 / 44.3; 25.4 / 44.8 | 664, 144, 46 | 2.1 |
| the second follower's entries wait 8 ms, in place of 3 | 25.1 / 44.1 | 659, 145, 46 | 2.1 |
| TCP is told to delay its acknowledgements, which saved none | 25.2 / 46.0 | 665, 144, 46 | 2.1 |
| the gap, responses, answers and second follower together | 23.3 / 40.1 | 659, 128, 46 | 2.1 |
| HTTP and calls have short slices; are at nice 5; preempt | 27.1 / 49.1; 28.1 / 57.8; 31.5 / 59.5 | | |
| the store and followers run under `SCHED_IDLE` | 40 / 316 | | |

**Each row has only two turns,** and the ones near the ends of the series were slower whatever they did. So differences under a tenth mean nothing. A second series of four rounds was to settle it, and was useless: the physical host took a third of the cores.

A yielding thread stays in its core's queue, so its senders need not wake it, and it starts no timer. We think that this is the gain, and did not profile it.

UDP is a bound, and not a design: it had no authentication, and a chain that is logged once does not fit an ordinary packet.

## What held on the small host, and not on the large

| | small | large |
|---|---|---|
| [the same addresses](cold-predictors.md) in all nodes | 5 to 14% less CPU | 43.8 / 88.8 for 44.5 / 84.4, in one pair on cold memory |
| all nodes' threads for HTTP and calls have cores to themselves | those two fell from 166 µs to 104, and the main threads from 614 to 572 | from 190 to 163, and 41.1 / 93.6 for 43.9 / 88.7 |
| homes and other nodes have different cores too | the main threads fell to 509 | 51 / 109 and worse |
| `up` sizes those cohorts by their use and their waits | 11.2 / 17.2 for 12.5 / 18.2, and worse under `SCHED_BATCH` | 57 / 1,440, with 26 changes of leader |
| `SCHED_FIFO` | 10.2 / 20.0 for 14.1 / 25.3, and 9.7 / 11.6 with HTTP apart | over 50 / 150 |
| each main thread has a fixed core, dealt out by load | 7% less CPU, and the same latency | 38.5 / 581, with 6% of the cores idle |

The cohorts were built in full, and are in the patch. On a host that is full, any fixed share starves some role, and the rest of the cluster then waits for it. On the small host, `SCHED_FIFO` mostly kept the compilers away.
**Wrong guess:** that 18 nodes on 6 cores stand for 80 on 27. They have slack and eight switches a checkout, where the large host has none and two.

## What stands in the way

On the large host the main threads take 650 µs a checkout in only two turns, each with several messages. **So it is not the fixed cost of a turn that fills the cores,** as we had thought, but the work for each message.
The same build takes about 400 µs on three saturated nodes with all 27 cores busy, where a plain release build on four cores takes about 200. Probably those cores are hyperthreads, which was not checked.

A profile there has the kernel at 37%, copying memory at 5.5%, and no function of ours above 0.5%. Even at 20,000 a second, with half as much CPU again for each checkout, the p99 [was 22.8](log-once-protocol.md#each-change-alone).
To meet the target, the cores must be about as idle as the floor leaves them, at a third. That takes less than half of today's user code on a light node.

On 24 nodes, which have a core each, UDP read 11.6 / 14.6 for 12.6 / 17.3, and on 12 nodes 11.8 / 13.8 for 12.2 / 14.5. The four changes together read 11.8 / 15.2 and 13.0 / 16.0. None reaches 12.
