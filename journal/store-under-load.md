# The store under load

[The store's rebuild](store-path.md) left a slow disk's log unexplained, the cost at 23 µs against 17, and a copy that read on its shard's thread.
**The slow disk is fixed, and a copy no longer touches a shard's thread. A checkout's first minute still costs the store 22 µs, which misses the budget.** What went is the second merge during a peak, and that is postponed, not saved.

All figures are from a 32-core Xeon virtual machine at load averages of 60 to 100, whose host often took a tenth of the cores or more. There was no link-time optimisation. Counts and shares can be trusted, and latencies cannot.

## A slow disk

There were two ceilings, each of so many bytes for one sync. We had expected checkpoints to explain the log, and found no fault in them.

| | ceiling at 500 ms a sync | what grew | now |
|---|---|---|---|
| The WAL removed one trimmed segment for each sync of its folder, since recovery stops at a gap. | 8 MiB a second | The log. The story writes 3 MiB a second when all is compressed, and about 16 when nothing is. | With four segments waiting, an empty file's name says below which all are trimmed. The next round removes them in any order. A start finishes the job before recovery looks. |
| A merge synced after each 256 KiB. | 0.5 MiB a second | The store, which stayed plain and unmerged. | A step grows with the quickest sync so far, beyond 10 ms. A copy's steps do too. |

The first explains [the earlier runs](loop.md#the-threshold-of-compression-and-a-slow-disk) without compression. For those of 80 to 245 MB we infer that bursts turned it off at times. **We could not repeat them:** in our run of the story the old build's log was 41 to 53 MB.
So we made the syncs take 1.5 s, which brings the ceiling under the same traffic. One run each, at the same time on the same five cores, and both refused a third of the load.

| the slow node, after so many seconds | 10 | 20 | 40 | 60 | 80 | segments removed a second |
|---|--:|--:|--:|--:|--:|--:|
| log before, MB | 77 | 157 | 197 | 251 | 247 | 0.46 |
| log now | 82 | 134 | 132 | 118 | 80 | 0.97 |

In the story itself, the slow node now had 49 MB of log at the end, against a limit of 200. In the last half minute its store was 1.0 to 1.6 times its peers', as merges came and went. The two changes act on different files, and were not run apart.
Once [only a strained disk's small flushes were compressed](turns.md), another run had 89 MB at most, and 57 from its 32nd second on.

We did not let recovery skip a gap, which would make a lost segment pass for a trimmed one. Nor does a merge's step follow the latest sync: on a disk that lacks bandwidth a larger step takes longer, and would grow without end.

## The cost

Three nodes saturate four cores, with three shared shards. These are shares of one profile each, turned into µs a checkout by that run's total.

| build | seconds | checkouts | in all | checkpoints | first merges | inspection | rows on other threads |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 30 | 424,000 | 254 | 8.9, by the threads' clocks | 3.2, with few rows merged yet | 1.3 | 11.5, or 4.5% |
| with decoded counters | 40 | 455,000 | 303 | 10.9, likewise | 11.0 | 1.1 | 13.5, or 4.5% |
| and narrower items in the sort, one lookup for a pool, no index of changed counters, and other stages' changes | 52 | 664,000 | 277 | 11.0 | 11.1 | 0.8 | 13.9, or 5.0% |

**None of these changes shows in the total.** The later runs are longer, so more of their counters come from the store, and their host was busier. We keep them for what each does alone:

- **Counters** had a row in the cache and another among the changed rows, each behind an index. Now one entry has the key, the sum and the row's place. With all that it calls, `Rows::add` went from 6.9 µs to 5.2, in one profile of 15 s each. Pools' `mark` went from 1.3 to 1.1.
  We had hoped to save 5 µs. Of `add`, 87% is two cache misses, one for the table's control bytes and one for the entry. Even hot counters have left the cache between two turns.
- **The sort's items** are 64 bits, where they were 128. On a real checkpoint's 127,000 keys, outside the product, the best of 40 passes took 132; 69; 61 ns a row, against 162; 94; 70 in turn with it. In those two profiles it went from 2.9 µs to 2.4.
- **The inspection** took up to a fiftieth of a core on each node for ever, which is 4 µs of a checkout at 15,000 a second. It now rests eight times as long. A store that is read in 0.15 s still gets its pass every 30 s.

### The second merge waits out a peak

It expands LZ4 and compresses with zstd, at [22 µs](store-path.md#compression) for the compression alone. By arithmetic, ten minutes at 30,000 a second on twelve shards took nine rows in ten through it.
Now a merge of merged runs that has 128 MB or more waits until its shard has ended no merge for a minute, or has 56 runs. Ten minutes make about 36 on each shard.

`store_cost /dev/shm 640 16000` writes 25.6 million rows, which make 40 merged runs. One run:

| | |
|---|--:|
| CPU for a row, when the rows had stopped coming | 0.71 µs |
| and once the merge that had waited was over | 1.35 µs |
| an absent key's median lookup, with up to 16 merged runs | 0.9 µs |
| with up to 40 | 1.7 µs |

So a peak is spared about half of the store's work, and each of a checkout's few absent keys costs up to 0.8 µs more. The old rule was not run beside it, so its cost in a peak is inferred from the second row.

The price is disk. Rows stay at LZ4's ratio of 2.4 and not zstd's 3.5 until the peak is over, so the merge does not wait unless 16 times its size is free. A peak that never ends pays for zstd once a row, as before, in fewer and larger merges.

### Not built

| option | would save, by estimate | why not |
|---|--:|---|
| **Merge on one replica, and send the file** | 6 µs in the first merge, and 18 in the second | It needs a protocol of its own, with a way back when the sender lags or dies. Replicas would also stop making independent copies. |
| Followers store a counter's change without reading its sum | 2 µs, and more in an old store | Every reader of the store must then add rows up, and a new leader would read each hot counter from every run. |
| An ending points into its result for an input that the result repeats | 0.6 µs | It is 143 of a replica's 1,290 bytes, and LZ4 passes it in one match. Only workflows that echo their input would gain. |
| Encode the checkpoint's metadata on another thread | none | Beginning a checkpoint is 0.12% of a profile with 30 shards, or about 0.13 ms each time. A leader would need a copy of it, which costs as much. |

We were wrong that [sending a merged file](store-path.md#what-stands-in-the-way) needs the replicas' runs to end at the same entries. A file with every key that changed in some stretch of the log can replace all of a follower's runs that lie
within that stretch, once the follower has saved past its end. The runs that straddle an end stay, below and above it. That is the next thing to build, and the only one that reaches 17 µs.

## Memory

Three nodes with two shard threads each were saturated for six minutes, on five cores that compilers also used. That made 1.5 million checkouts, at 4,100 a second. They held 1,433 MB after 30 s, and 1,625 from 150 s to the end.
30,000 a second, and the p99 during merges, could not be measured on this host.

## A rebuild under load

- **Each copy has a thread** that reads and checks three pieces ahead. A pull that finds none waits, and the store says when there is one.
- **A leader sends one chunk for each step of its commit index,** unless nothing is uncommitted. A congested disk or a busy thread makes commits fewer, and the copy slows with them. The rule has no threshold.
  A tick also lets a chunk go. **We first thought that enough for a shard whose commits need that very replica.** A seed of the simulation showed that the copy was then too slow, so it no longer waits if the other reachable voters are no quorum.
- **A former leader goes on sending,** as before. But its successor could trim its log past the checkpoint with which that copy ends, and the replica then needed a second one. While a live follower awaits another node's copy, a leader now keeps one more checkpoint's log.
  That follows from the code, and was not seen to happen. If the sender dies the copy begins again, since no other replica has the same files.

One node of three was killed and emptied at 4,000 checkouts a second, on four cores. The time includes its boot. None was refused.

| | store, MB | whole after, s | MB a second | the worst second's p99 meanwhile, ms | in the seconds before | taken by the host, s |
|---|--:|--:|--:|--:|--:|--:|
| before | 380 | 3.7 | 103 | 102 | 52 | 41 |
| before | 169 | 1.4 | 122 | 54 | 26 | 19 |
| now | 346 | 2.3 | 150 | 45 | 38 | 1 |
| now | 438 | 2.7 | 165 | 26, but for the kill's own second of 1,011 | 18 | 1 |
| before | 350 | 2.2 | 162 | 44 | 20 | 1 |
| now | 506 | 2.7 | 190 | 36 | 20 | 0 |

The worst second is mostly that of the kill, whose clients ask again after a second. The last three runs took turns, and the two new ones also have other stages' changes.
These show only that pacing has not made a copy slow, and not that it protects the p99. At 150 MB a second, the 5 GB that one node of six holds after ten minutes of the peak would take 33 s. That size was not tried.

## Splits and backups

They still go row by row, and start over under a new leader. Going on needs more than a cursor: the keys that changed behind it are known only to the old leader, and the child may hold rows that it sent before they had committed.
