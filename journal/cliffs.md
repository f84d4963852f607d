# The cliffs

Each limit that was found at `499d1cdc`, beside its goal. [`tools/limits`](../tools/limits/README.md) has the rows. [Agents and reads](agents-and-reads.md) has the latest decisions.

Unless a row says otherwise, a figure is one run of `tools/limits`, without link-time optimisation, with three nodes and their clients on four cores of a host whose load was about 100.
So counts and ratios hold, and latencies are upper bounds. *Before* is the build just before the changes of that page, where it differs.
A *quiet* figure is one run on 32 idle EPYC cores, likewise built. The goal for every row is a bystander's p99 under 50 ms, with no change of leader.

| row | at `499d1cdc` | now | goal | verdict |
|---|---|---|---|---|
| Splitting a full shard under load | never ended at 4.9 million | 0.9 s at 100,000, and 6.5 s at a million, with a p99 of 53 ms and no change of leader. With its leader killed 7.3 s, and it went on | one pass, by files | One pass. [The rows still go through the child's log](split-in-one-pass.md) |
| A week's data | not tried | Quiet, at 12.6 million and 21 GB: a restart in 0.37 s with no table cached. At 2,000 a second, 6.3 ms of CPU and a p99 of 39 ms, against 3.9 and 4.7 at 225,000. With tables evicted every second, 5.5 and 37 | within 20% of a fresh cluster; a restart in 5 s | The restart is met. CPU and p99 are missed: see below. 28 million were not tried, for want of time on that host |
| Backup, at a million | 30 s at 1.8 million, even with nothing new | 2.1 s whole, 0.26 s with nothing new, 0.49 s after 10,000 more | in step with what is new | Met |
| Restore | 82 s | 2.2 s, at 801 MB/s where one file takes 2,238, both in memory | a quarter of the disk's speed | Met at a million. At 100,000 it is a fifth |
| Awaiting 990 and 9,900 children | 0.09 and up to 2.6 s | 0.05 and 0.57 s. The bystander's p99 is 43 and 111 ms; before, 62 and 446. Quiet: 0.06 and 0.31 s; 37 and 75 ms | ten times | The ratio is 5 when quiet, and 11 when not. The bystander is missed at 9,900 |
| Cancelling them | 0.13 and up to 9.6 s | 0.09 and 0.78 s; before, 0.19 and over 10 s. The bystander had 76 and 1,980 ms, with four changes of leader. Quiet: 0.11 and 0.93 s; 94 and 676 ms, with none | ten times | The ratio is met, and the bystander missed |
| 100,000 timers | bystanders wait 8 to 10 s | p99 72 ms, and 47 before. Quiet: 47. No change of leader. The last timer is 8 to 12 s late | 50 ms | Just met when quiet |
| 10,000 schedules | 5.4 s | p99 560 ms, and two changes of leader | 50 ms | Missed. [The runs that schedules begin are not held back as woken ones are](timers-due-together.md#what-is-left) |
| An agent of ten calls, bytes logged | 16 MB | 9.3 MB; before, 15.7 | no input twice | Met: 7.4 MB are three copies of each input, and the rest answers and deltas |
| 100 of them, memory | 4.5 GB | 2.7 GB; before, 3.8. On nodes of 2 GiB, 2.1. Quiet: 2.8 GB, with the bystander at 187 ms, and at 20 beside ten agents | 1.35 GB, which is three times their results, dedup records and open intents | Missed. Each node logs 370 MB in 3 s, and keeps that until a checkpoint has been saved. Intents as deltas would remove two thirds |
| 1,000 calls | call 183 fails | They end in 15 s in Rust, 20 s in Python and 28 s in TypeScript, the last two across a kill of the worker | they end | Met for a context that is kept to 500 KB, with 4 KB new in each call. One that is never cut fails near call 262, as an input may have 1 MiB |
| A value of 1 MB | 7.4 times, compressed | 5.2 to 5.9 times, partly compressed. A client may send 1 MiB. Quiet, beside eight such clients, the bystander has 46 ms | three copies | Three copies each of the run's input and of the row, which are both stored |
| A query, view or poll | 3 flushes; 8.8 ms | no flush; 0.3 to 0.4 ms. Quiet: 0.6 | no write | Met. The first view of a sleeping run logs its return to memory |
| Shortening the retention | 1,280 runs a second | 200,000 runs go in 8.8 s, which is 23,000 a second, with the bystander at 14 ms. 20,000 take 4.3 s, most of it the wait for a pass | as fast as they were written: 16,000 | Met. It is no row of the benchmark: the shortest retention is an hour, so that build was patched to count seconds |
| 2,000 idle shards on 12 nodes | 0.125 cores a node; 66% refused | 0.03 cores a node. None refused at 500 a second, with a p99 of 216 ms and no election | 0.05 | Met |
| 46 checkouts a second | 7.5 ms; 67 KB | 4.1 ms; 57 KB. Logging once: 3.6 ms; 41 KB | 2 ms; 30 KB | Missed: see below |
| Reading records | minutes | 400,000 rows a second in one stream, and 716,000 in nine, on four cores | a million for each node | Missed. [A row is an object of its own at each stage](expiry-and-listing.md#listing-a-table) |

## What stands in the way

**A week's data.** The cluster had just been filled at 45,000 a second. In the 20 s that were measured it wrote 122 KB a checkout, where the small one wrote 36.
We infer that it was making [the merges that had waited out that peak](store-under-load.md), and not paying for its size: eviction made nothing worse, and memory rose only from 1.1 to 1.4 GB.
That is not shown, as no profile was taken and the row does not wait for the merges. It should next be run after a rest. Either way, a p99 of 39 ms after a long peak is a cliff.

**A day's average.** A checkout that is alone takes 12.2 flushes, or 7.5 if it is logged once, and each writes 4.7 to 5.5 KB, which is mostly one block. 30 KB allows six: one on each disk for each barrier.
A quick disk has ended a flush before the chain reaches the next shard, so nothing is shared. Only holding flushes back would share them, at a price in the latency that users see, and it was not built. The CPU has no peak:
the main threads have 71%, a quarter of that in the kernel, and no function of ours has over 1.2%.

**Bystanders beside large work.** One action is never cut in two, and a parent's first makes all 9,900 children. Over half of the samples of a cancellation of so many are `memmove`, whose callers were not found; removing each from the list of open chains is one.
Beside agents a quarter of the samples are `memmove` on the shards' thread.
Beside 100 agents in workers, the bystander also waits for the same single worker.
