# The cost of a turn, and the WAL's compression

The WAL, the links and the loop cost [84 µs a checkout](loop.md) at saturation, against a budget of 35. And 80 light nodes on one host were [out of CPU](full-size-2.md), with one or two messages in a turn.

**A saturated node no longer compresses its WAL, which saves about a tenth of a checkout. A light node is only 4% cheaper.** What helped 80 nodes was a scheduling policy. The budget of 35 is not shown to be met.

## How it was measured

The host had 32 virtual cores, on which compilers kept a load of 30 to 100, and the physical host took up to a fifth of their time. Builds had no LTO. Data was in memory, every answer was right, and the books were not read.
Runs in turn differed by 15%. So most figures are of a *pair*: two clusters on the same four cores at once, for 4 or 5 s. Pairs that should have been equal differed by about 1%.
A *light* pair has six nodes a side, at 1,200 checkouts a second each. A *saturated* pair has three, with 400 checkouts in flight. The rows for 80 nodes and for 27 cores are from another, quiet host.

## What a light node does for a checkout

Twelve nodes on four cores, at 2,500 a second. Single runs, in which the host took 9, 15 and 1 s. The last build also has that day's first changes to rows, values and the ingress.

| | before | after | [the floor](floor.md), flushing eagerly |
|---|--:|--:|--:|
| CPU in µs | 1,320 | 1,240 | 663 |
| p50 / p99 in ms | 18.9 / 47.8 | 21.2 / 43.5 | 9.2 / 15.0 |
| waits of the main thread, and so turns | 12.3 | 10.9 | 27.0 |
| writes to sockets | 21.4 | 20.4 | 25.8 |
| reads of sockets | 19.2 | 17.9 | 25.0 |
| system calls for the WAL and its witness | 8.2 | 7.3 | 13.0 |
| waits of the threads for HTTP and calls; writes that wake a thread | 3.5; 2.8 | 3.2; 2.6 | none |
| wake-ups; context switches | 10.1; 17.9 | 9.1; 15.5 | 22.9; 35.9 |
| timers started | 16.2 | 14.6 | 23.9 |

**We had expected to find system calls that the floor does not make. We make fewer than it does,** since slower turns make larger batches. No read finds an empty socket, io_uring already spares the WAL a thread, and pings go only to the two or three peers of a copyset.
Only the hand-offs to HTTP and calls are ours alone. Starting and cancelling a timer seldom reaches the hardware: of 13,900 writes a second to model-specific registers, expiries explain 10,200.

The difference is user code, which is about three times as slow as at saturation in every part alike. Of all samples on light nodes, the main threads' driver, links, codec, dispatch, Raft and WAL have 2 to 3% each, and the kernel under them 18%.
The steps and workflows, with the library code and allocations under all of these, have a third. No function of ours has 1%.

## What was kept

| change | before | after |
|---|---|---|
| The first four changes below, as a saturated pair, in µs | 450, of which the WAL's writers 46 | 404, and under 2 |
| The same, alone on the cores; the first run had much time stolen | 360, and 29 | 316, and under 2 |
| The same, as a light pair | 1,308 | 1,256 |
| Instructions in an idle node's turn, outside the protocol | 9,300 | 6,200 |
| `SCHED_BATCH`, on 80 nodes at 20,000 a second: p50 / p99 in three runs | 64 / 428; 32 / 60; 33 / 65 | 25 / 43; 25 / 41; 25 / 41 |

- **A flush counts as queued only for as long as it was seen unfinished.** The pacer used to count until the turn that saw the end. Long turns then passed for a queue, and turned compression on.
  This and the fourth change, which were not timed apart, are all of the gain at saturation: the main threads took 250 µs on both sides. The base latency still goes by the later time, since a node that sleeps through a lone flush never sees it unfinished.
- **A turn looks only at what has asked for it.** Saves, knocks, counters, disk space and memory wait for a cause, or for 10 ms. Urgent messages and the ends of flushes go straight to the protocol, and the main thread decodes its own work in the socket's buffer.
  It takes its mailbox's lock only if something is there, and reads the clock four times for seven. These were not timed apart.
- **Four rare messages are boxed,** which leaves a `Message` 128 bytes. A client's request is now the largest.
- **Small flushes are compressed only for a disk that is slow or congested.** LZ4 had 1.5% of a light node's samples on the main thread, and its writers 1.9%. The price is about 2.7 times the bytes under a light load.
  The slow disk's story no longer needs its sound nodes to compress, since trimming keeps up.
- **On a host with over two nodes for each core, all threads run under `SCHED_BATCH`.** The policy was set from outside for those runs. With the main threads alone, a light pair had shown nothing: 1,270 and 1,267.
  Between one and two nodes a core has not been timed, and is left as it was.

## What was not kept

| light pairs, in µs | without | with | |
|---|--:|--:|---|
| The heap is collapsed into huge pages once the node is busy | 1,269 | 1,283 | So misses of the TLB are not the cause. |
| The heap is on huge pages from the start | 1,233 | 1,225 | A first pair, overloaded and with leaders changing, had shown 12%. |
| The code is on huge pages | 1,304 | 1,296 | On 80 nodes too it changed nothing: 34 / 68; 33 / 64; 33 / 63. |
| The linker puts the 2,400 hottest functions together | 1,437 | 1,389 | It needs a profile, so it belongs to the profile-guided build. |
| Turns begin at least 0.2 ms apart | 1,251 | 1,167 | See below. |

[Pacing turns](turns.patch) gains only while cores are to spare. At 85% of the cores, with each side on two of its own, it took 1,008; 915; 902; 1,031 for 1,034; 951; 896; 1,046, and the p99 was worse in two runs of four.
A node that waits for a core is paced already. One run in turn had shown 13 / 23 ms for 16 / 37, and the host's noise explains that.

Giving each of 80 nodes one core (34 / 74; 28 / 62; 31 / 73) or nine (36 / 78; 34 / 74; 32 / 70) did not help.

An entry is still copied twice on its way into a WAL: into the queue, and from there into aligned blocks. The second copy has 0.2% of the samples at saturation, and the one checksum under 1%, so both were left.

## The old tuning

**All of it stays,** though the margins are small.

| without | with; without | verdict |
|---|---|---|
| the allocator's cache | saturated pairs: 332; 342, and 313; 318, and 326; 332. Light: 1,445; 1,415 | We removed it after a switch had shown 0 and 3%. The real removal cost 2% in each pair, and we put it back. |
| warming | saturated pairs: 320; 325, and 333; 336 | 1%. It is there for the tail, which this host could not show. |
| polling | in turn: 282; 288, and 283; 277, and 244; 275, and 316; 320 | It has 4% of the samples, and seems to save as much in wake-ups. |
| affinity | not timed | It acts only on a node with eight cores. |

## Big nodes

**The threads with shards give way, and no lock does.** On 27 quiet cores, three nodes answered 33,000 a second with two threads each, 38,000 with three, 60,000 to 64,000 with five and 54,000 with eight. Even keys changed nothing.
Clients that knew the owners got 71,000. The idle 18% is on the cores that affinity keeps for other threads.

In a profile with three threads a node, the two with shards took 176 µs a checkout, of which about 26 were polling. No lock or remote free had 0.2%. The main threads took 29 µs, a quarter of it for copying and checksumming bytes.
By those figures twelve threads with shards need to fall to 80 µs for 150,000 a second, and the three main threads would fill at about 100,000 unless they shed enough.

## Next

1. On 80 nodes the kernel has 47% of the cores, and a checkout makes 21 writes: about seven each for hops, for Raft and for notices. Only logging the chain once removes most of those.
2. Time six threads a node with affinity, which now stops at 65% of the cores. Then move the decoding of appends off the main thread.
3. `runtime/{async_side,calls,mailbox}` still import each other, as do `handle.rs` and the two files of workers' state. The driver, the links and the counters are in no circle.
