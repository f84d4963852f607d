# Rows: how an action is logged, held and settled

At `499d1cdc`, running a checkout's steps took 52 µs, settling them on the leaders 35, and applying them on the followers 44 ([the counts](hot-path.md)). The budgets were 22, 5 and 15.
**The new path is the only one, and misses all three.** Logging, settling and following together fell by about a third. No byte was saved in the log. [The next page](rows-indexes.md) takes up what stood in the way.

## The problem

A step built a `Record` of 568 bytes, encoded it, copied it twice, and decoded it to index it. Each of three replicas decoded it again to settle it, and a verdict named every action.
If a run outlasted 36 ms, all three copied its outcomes into a B-tree, and deleted them again. A home's replicas decoded each start into a tree of large values.

## What was built

| | now |
|---|---|
| an action | A header and a flat list of parts, written into the open entry (`state_machine/action/`). A replica copies or skips a part by its length. |
| held actions | Places in a queue, over the entries' own bytes (`tail.rs`). One that stays while hundreds after it are decided is copied out. |
| a verdict | A range of numbers, in which those already decided are skipped. A sweep stops at the first action whose fate is on its way, and steps over only the overdue. |
| dedup records | Offsets into entries, in a queue for each home (`dedup/`). Those of a run that lasts a second or two go to a tree. `ripe_age` is gone. |
| the leader's index | A hash and an action's number for a table's row, with no copy of the key, and no work at settling. It is built anew after a rollback. |
| a home's runs | Start and journal stay encoded until a replay, an eviction or a restore (`saved_runs.rs`). |
| a handler's keys and values | Slices, with the key built on the stack. |
| a hop to the same shard | Runs at once, while the leader has room. |
| bounded speculation | The window grows by two round trips, both for a leader's own lag and for the rows that a step would build on. |
| fences and unknown reads | Go by service and slot. |
| old formats | An action of folder 13 or 14 is converted as it is read (`old_formats/`). The rest of a head has the bytes that it had. Folders are format 15, and backups 14. |

Escrow, the barrier, fates and the steps that run in workers kept their files and rules. The transaction and `steps.rs` were rewritten only where they touch the log.

## Figures

µs a checkout by call stack, all replicas together. Three nodes on four cores, 39 shards, a closed loop of 600, five seconds, `perf` with DWARF stacks. The host was very busy, and each column is **one run.**
`499d1cdc` is a release build, and the others have no LTO. Neither has the new store or the new values, so the row of values shows how fast the host was.

| | `499d1cdc` | first round | `499d1cdc`, later | second round | second round, shared shards, on starved cores |
|---|--:|--:|--:|--:|--:|
| followers apply | 42.2 | 33.2 | 37.6 | **24.2** | 38.1 |
| leaders settle | 30.9 | 25.2 | 25.8 | **15.5** | 21.6 |
| steps: log, index, hand on | 22.9 | 15.1 | 19.8 | **10.9** | 15.1 |
| steps: reading, handlers, dispatch | 29.3 | 33.8 | 22.9 | 28.0 | 37.9 |
| values, unchanged | 45.4 | 45.0 | 39.8 | 36.0 | 52.3 |

The first three rows come to 0.77 of the old in the first round, and 0.61 in the second, or 0.67 when scaled by the row of values. The fourth row rose. The lack of LTO may explain that, but it was not shown.
The first round is all of the table above but the encoded runs. The second added those, and took the atomic counts out of settling. The changes within a round were not timed apart.

The simulator's counts are exact. With 4 shards a service, allocations fell from 180 a checkout to 127, and with 40 from 244 to 196. Bytes logged went from 10,984 to 11,017.

**The cost behind a slow network was not measured,** since the host's kernel has no `netem`. That latency breeds no work rests on the design alone.

## Wrong guesses

- **That a slice of `Bytes` is free.** The first round took one for each settled action and each dedup record. The atomic counts cost 6 µs a checkout, a ninth of settling and following, probably since each waits for
  the rows just stored to reach the cache. An entry is now cloned once for all its actions, and has a plain count.
- **That small steps cost nanoseconds.** Reading a header of ten varints was reckoned at 15 ns, and takes 40 to 80, with its cache miss. Most estimates were three times too low.
- **That a dedup record in a queue costs nothing.** Pushing and dropping them takes about 4 µs, and more in shared shards, where the search for a run's group shows.

## Not built

- **Indexing only the keys that are read.** A blind write must still depend on its row's undecided versions, or two writes could settle out of order. So every written row is indexed, cheaply.
- **One tag for a whole entry.** Checking each action's tag where it lies takes about 1 µs a checkout, and merging them would not be cheaper.
- **A bare list of exceptions in each verdict.** While a shard is down, that list has tens of thousands of numbers. Ranges cost by what settles.
- **Logging an outcome as its difference from the step's input.** It would save about a quarter of the log (estimated), and still not reach 6 KB. A step that is sent again brings the same input, unless it is a chain's
  first, or an override has lost work upstream. In that last case the step could no longer repeat its outcome, which is a change of promise.

## What stands in the way

From the second round's profile, in which followers and leaders take 40 µs:

1. **Storing rows and reading counters, about 14.** That is the store's share, and the profile is from before its rebuild.
2. **Endings, about 5 more.** Each replica decodes the journal to make the history, and the history to make the index's rows. The leader knows the labels' hashes and the time, and could log them in 25 bytes.
3. **Dedup records, 4.** A follower could note only the newest run of each home in an entry, keep the entry until the low watermarks pass those, and list its records at a checkpoint or an election.
4. **Headers and parts, 3.** A header of fixed width would read faster, and log about 100 bytes more.

Of the steps, the index takes 6. A table of hash chains, with four bytes a slot and no cleaning, is the next thing to try. Reading, the handlers' wrappers and dispatch were hardly touched.

## A record that nobody has read

Since followers no longer decode dedup records, a forged one was first read when a checkpoint was encoded, outside the panic boundary, and ended the node. The fuzzer of committed entries found that.
Decoding each record as it settles would have brought back part of the cost. Instead the checkpoint's metadata is encoded inside the boundary, and a failure stops that replica alone.
