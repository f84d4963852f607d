# The stages in one profile, and followers that only log

**Problem.** A saturated checkout cost 220 µs, against a budget of 150. Steps, settling, followers, the store, the workflow and values were to go from about 105 µs to 65.

**They did not. The changes that are on by default took 2 to 8% from the whole checkout, and followers that only log took 8% more in one pair, behind a switch.** The log still has 9.2 KB a checkout, and memory at 30,000 a second could not be measured.

A *pair* is two clusters of three nodes on the same four cores at once, with 600 checkouts in flight each. Pairs ran on a Xeon host at load averages of 50 to 200, with no link-time optimisation. Every answer was right, and the books were not read.

## Where the time goes

[`tools/counts/profile`](../tools/counts/README.md#in-microseconds) divides one profile by stage. The times are of one run of 70 s of `d896e48a`, with no link-time optimisation. The instructions are of a plain release build under callgrind, which saw no checkpoint.

| a checkout | µs | thousands of instructions |
|---|--:|--:|
| steps, with Skylark's handlers | 40.8 | 85 |
| workflow | 30.4 | 41 |
| values | 12.0 | 28 |
| leaders settle | 12.0 | 30 |
| followers | 16.5 | 61 |
| store: checkpoints; first merges | 8.5; 14.0 | |
| ingress; outside calls | 43.5; 20.1 | 55; 16 |
| WAL, Raft and barriers; links; the loop | 11.2; 17.4; 16.9 | 35; 31; 24 |
| all | 244 | 407 |

- On the leader's four stages the largest function has 1.0 µs with its caller, and the largest 130 together have about half. The largest thing anywhere is LZ4 in the first merge, at 5.4.
- **The work that is done three times is the only large block:** followers, and two thirds of the store, are 31 µs.
- **A build without link-time optimisation misleads.** One with incremental compilation took 273 µs in a pair where the plain release took 209. It overstates whatever removes a call.

## On by default

| commit | what it changed |
|---|---|
| settling | An entry's actions settle in one loop. A row's family comes from the first 16 bytes of its key, as one number. A low watermark is found by its home's number. A slot of the hash chains has a filter, so a search in vain reads no value. |
| keys and strings | A row's key is built where it is used, and a table's name is judged when it is declared. Short strings are checked and copied with no call. A plain type's codec lies in its slot. |
| cold runs | When a result comes back or a barrier opens, the run, its code's state and its chain are loaded together. A run is found by its serial number. The allocator loads the block that it will give next. |

| µs a checkout | before | with all three |
|---|---|---|
| one pair of 12 s: all; shard threads; followers' threads | 244; 151; 17.0 | 232; 142; 15.5 |
| plain release builds, side by side on cores of their own, three runs of 60 s | 336; 413; 488 | 329; 383; 450 |

The second row is from an EPYC virtual machine whose host took 20 to 45% of its time, so only the ratios count: 0.98, 0.93 and 0.92. **The three commits were not timed apart.**

## Followers that only log

With `up --log-only-followers`, [a follower](../crates/protocol/src/replication/log_only.rs) fetches each of its leader's checkpoints as a file, by the messages that a rebuild uses. It still logs every entry, and applies them itself whenever anything is amiss. So no rule of voting or recovery has changed.

- **An increment fits only the checkpoint before it.** We had expected any state between the two to do. But a checkpoint leaves out the deletion of a row that the store never had, and a follower that saved in between would keep that row. So a follower first saves a checkpoint at the leader's index.
- **It is taken only if the follower's own log shows it to be committed.** At first a follower fetched it at once, and then often had to drop it, since it hears of commits late.
- Only a shard whose checkpoints are large offers them. At first they had to be brought forward by their rows, and below 9,000 checkouts a second on three shards few were. A quarter of those rows is now enough.

| µs a checkout | followers apply | they only log |
|---|---|---|
| one pair of 50 s,: all; followers' threads; checkpoints; other threads | 245; 16.4; 9.5; 4.2 | 226; 1.2; 6.2; 8.3 |
| one pair of 20 s, with the first rule: all; followers' threads; checkpoints | 173; 11.0; 7.1 | 164; 3.6; 5.3 |
| the three runs above, with the first rule, at 9,600; 7,000; 5,700 a second | 329; 383; 450 | 313; 385; 458 |
| 27 cores with 4,000 in flight, one run of 10 s on that host: followers' threads; memory in MB | 21.8; 1,825 | 2.1; 1,602 |
| a node is killed at 30,000 a second on that host: ms until its shards served | 102; 82; 103; 75 | 218; 136; two not recorded |

**It is off by default.** A failover takes longer, each follower is sent 1.1 KB more for a checkout, and the replicas' files are no longer made independently.
It also relieves no shard thread, and those are what limit a large node. It pays where all of a node's cores are busy.
With it, 1,500 seeds of the random simulation keep every promise, and take 29,000 increments.
No seed needs the rule that a follower applies nothing while its store takes an increment in, so a scenario stages that, with the mutation `apply-during-an-increment`. [The fourteenth promise check](promise-check-14.md) gave the switch the faults of real processes.

## Not built

| option | would save, by estimate | why not |
|---|--:|---|
| Send merged files too | 6 µs, and more in later merges | A merged file is 16 checkpoints long, and increments would wait behind it. The follower must also hold its own merges back, and know when to give up. |
| One follower that applies, and one that only logs | half of the above switch | Elections would have to prefer the one that applies. |
| Outcomes as differences from their steps' inputs | 2.2 KB, and 2 µs | We had thought that a recall and a restore need the output, and they do not. But after an override an earlier step may run again with another result, and a later step that has settled could then not repeat its own. A chain's first step and an intent must stay whole, so the log would still have 7 KB. |
| Steps on one shard as one action | 4,000 instructions | Only a third of the hops stay on a shard among three, and fewer among more. |
| Rows stored during the step | under 2 µs | A rollback would have to take them out of the rows that become a file. |
| A turn's work sorted by stage | unknown | With 4,000 in flight the leader's stages fell by a sixth against followers and the store, in two profiles of a noisy host. That bounds what larger batches give. Sorting was not tried. |
| No LZ4 in the first merge | 4.6 µs | The store would be 2.3 times as large until the peak is over. |

## Memory

Three nodes that saturated four cores held 1.1 to 1.3 GB after a minute. The run at 30,000 a second was on the starved host above, which refused half of it, and the nodes grew from 4.9 to 7.7 GB in 90 s. That shows an overload, and not the rate.
