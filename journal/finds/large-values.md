# Workers in TypeScript, under storms and short of memory

An independent test of commit f2e257bf, by a record of clients' requests. Paths under "Cause" begin at `crates/`, and the causes are from reading unless a run is named. No case was run on `6fd6bd7e`.
**Nothing lost confirmed data, charged twice or gave a wrong answer.** Find 4 is the case `workers/results-fill-memory`, at half the size. Simulations and unit tests stand for the other scripts. "Nodes of 1 GiB" means `prlimit --data`, as in the other cases about memory.

## 1. Workers' decisions that wait for memory take every node down, again after each restart

- **Kind:** crash, and then a hang of the whole cluster.
- **Promise:** P205, P28 and P63. docs/operating/starting.md: "Runs grow with their results, and at the limits they wait. Nothing is lost", and they "all go on in turn without help".
- **Trigger:** no fault. Nodes have 1 GiB. 3,000 runs with small inputs sleep until one moment, and each then sends a step 900 KB. 4,000 runs of 500 KB do as well.
- **Got:** all three nodes abort for want of memory, and do so again 10 to 25 s after each restart. That went on for the 75 s that it was watched, with no client but one listing. After a restart with no limit, 2,000 of 2,000 such runs succeeded, so nothing is lost.
- **Cause:** `take_decision` (`protocol/src/shard/workflows/activations.rs`) accepts a decision of any size, and keeps it in the run's `History`. Only `ring_an_alarm` (`alarms.rs`) looks at memory: it puts the run in line, with the decision still held and counted nowhere.
  `activate` goes on asking workers for the other runs' decisions. An open activation follows from the journal, so each new leader fetches them all again.
- **Compared:** the same load on `examples/awkward` (plan `zs`) peaks at 256 MB when linked. As a Rust worker it had reached 876 MB after 18 s, with the same allocator, and was still growing.
- **Fix:** drop a decision that must wait, and send no activation while the home is short, except for exempt runs.
- **Repeated:** 3 of 3. The control, with values of 900 bytes, passes.

## 2. Queries that read a large row make a node close its workers' connections, and other clients' charges are closed

- **Kind:** promise.
- **Promise:** P39 and P37: load alone leaves no call unresolved. docs/concepts/guarantees.md, "Closed calls", names only faults. docs/operating/security.md does list the bound of 256 MiB, but not that honest workers reach it, nor the bound of 128 MiB.
- **Trigger:** no fault, and no limit on memory. 1,500 clients each send a query whose handler reads one row of 900 KB and returns its length. Twenty at-most-once calls of the same workers are on their way meanwhile.
- **Got:** "closed a worker's connection: it has asked for too much at once", many times over. The open calls are resolved, and end as `closed`. Steps that read such rows close connections too: 21 times for 1,452 runs.
- **Cause:** a worker's window counts only requests' bytes, so 256 small requests may each ask for a row. `answer_read` (`protocol/src/workers/sending.rs`) writes every answer at once.
  `receive_about_request` (`workers/receiving.rs`) then closes the connection at `MOST_UNSENT_BYTES`, or `bound_buffers` (`node/src/net/workers/sockets.rs`) does.
- **Fix:** hold a read's answer back while its connection has more than its window unsent.
- **Repeated:** 3 of 3. Between 11 and 20 of the 20 calls were closed. The control, with values of 900 bytes, passes.

## 3. The same queries run nodes of 1 GiB out of memory

- **Kind:** crash.
- **Promise:** P28 and P205: no request makes a node exit, and past its shares of memory a node gives 503.
- **Trigger:** the queries of find 2, on nodes of 1 GiB. Any client's token will do.
- **Got:** the leader aborts, and in some runs each successor does too, within seconds.
- **Cause:** as in 2. The two bounds are constants, of 128 MiB for each connection in a turn and 256 MiB for each thread, and the buffers grow by doubling. None is a share of the node's memory.
  The fix for K57 counts a query's answer, which here has six bytes.
- **Repeated:** 3 of 3. The control, with values of 900 bytes, passes.

## 4. The `tidewater` server runs out of memory with three shards, on a load that linked code takes in 590 MB

- **Kind:** crash.
- **Promise:** P205 and P28. The known issue is about "about a hundred shards" on 2 GiB. This has three.
- **Trigger:** no fault. Nodes have 2 GiB. 3,000 runs each get 900 KB from a worker's step, and end. The case wakes them by a timer, but plain starts do as well.
- **Got:** nodes abort within 15 s, and again after their restarts. A worker's window of 2 changes nothing.
- **Cause:** two things add up, by three runs of `examples/awkward` with plan `zm`.

  | code | server | peak |
  |---|---|---|
  | linked | C library's allocator | 586 MB, and over 1,000 runs end in 9 s |
  | Rust workers | C library's allocator | 1,077 MB, and 333 runs end in 24 s |
  | Rust workers | `tidewater` | aborts at 1,660 MB resident, and 123 runs end in 24 s |

  A worker's run keeps its result until its next decision is journaled, and `ring_an_alarm` holds back even a decision that ends the run. So the homes stay full.
  And `main` (`tidewater/src/main.rs`) uses mimalloc with `keep_freed_memory`, which the fix in `limits-add-up.md` leaves out. Most failed allocations are checkpoints' heads of 60 to 220 MB. That cause is inferred from the table, and was not profiled.
- **Repeated:** 3 of 3. The control, with values of 900 bytes, passes.

## 5. A passing read error of shared storage still halts every shard

- **Kind:** hang. It is K82, which `passing-read-error.md` lists as mended.
- **Promise:** P27. docs/concepts/guarantees.md: a node whose disk fails "logs why, stops serving, and keeps trying to start again". That page of the journal says that it "steps down and keeps its data".
  The page admits that the WAL is "judged as before", and `unreadable-file-stops-node.md` admits a halt for an error "at their start". Neither says that stepping down causes such a start.
- **Trigger:** the storage under three running machines refuses reads for about three seconds, while writes succeed. Clients ask about checkouts that are not in the page cache. No byte is changed.
- **Got:** each node steps down, starts again 100 ms later, and sets its sound WAL aside as damaged. The coordinator and the shards are `HALTED`, and no checkout can be read 25 s after the fault.
  Putting the earliest items back, as docs/operating/runbook.md says, restored 200 of 200 checkouts (`--put-back`, one run).
- **Cause:** `SegmentFolder::read` (`storage/src/flush/segments.rs`) drops the cached pages, and takes the first `EIO` for damage. It does not go through `read_saved`, whose probe would fail. `Flusher::open` then calls `replace_log`, at every try.
  So the step down that protects the tables leads straight to the loss of the WAL. On one machine it costs a needless rebuild of every replica.
- **Fix:** read segments through `read_saved`.
- **Repeated:** 4 of 4, and in one storm. The control, with one machine's storage, passes. The script needs `/dev/fuse` and a loop device, and no further package.

## What held

`record/storm.py` was given a TypeScript port of its application, a fault that kills a whole shard, limits on memory, and disks whose reads hang, crawl or fail. `storm_check.py` judged the records, unchanged.
The TypeScript handlers also checked that a row, a nested row and a counter always agreed (P305).

**21 storms held: 416 faults, 919,360 requests, 3.8 million cases of the rules, and 2,270 runs that were rolled back.**

| storms | load | faults |
|--:|---|---|
| 4 | Skylark with mixed workers, flushes of 30 to 400 ms | nodes, disks, whole shards. Skylark has no `--workers typescript`, and its workers were killed only with their machines |
| 7 | TypeScript, in four with a cache of 3 or 5 runs, flushes of 8 to 500 ms | nodes, workers, whole shards, a split, clocks, five replicas |
| 2 | TypeScript with results of 100 KB, on nodes of 600 MiB and 1 GiB, with runs waiting for memory | nodes and workers |
| 3 | TypeScript or Skylark, with tables dropped from the page cache | reads that hang for up to 25 s, crawl or fail. With one machine's reads hung, its ingress gave 503 and the others served |
| 5 | the same, but by a mistake the tables stayed cached | the same, so these say little about reads |

Three more storms failed.

- One ran a `tidewater` node of 600 MiB out of memory with results of 100 KB, probably as in find 4. Other rules then failed, apparently because the final reads had no answer. They were not traced.
- One with results of 400 KB, on nodes of 700 MiB, still had 29 runs open a minute after the last fault. Those that were looked at were going on in turn. One child was taken for absent because it was read before its parent had started it.
- One failed all machines' reads, and halted as in find 5. It was stopped unjudged.

The permits that `limits` shows as held after a storm were traced in three cases. Each belonged to a run that was killed while paused, which `killed-run-keeps-permit.md` admits.

## Leads

- Find 1 with a signal or a result as the cause of waking, and with large outputs or views in place of inputs.
- Find 2 with rows under 900 KB that one handler reads by the dozen. Whether its closed connections can bar a sound step for ten minutes.
- By reading, returns that wait in `RemoteSteps::ready` count in no budget, and nor do the rows in an attempt's uses, of up to 64 MiB each.
- Find 5 for the WAL's small files and the witness, with a cold page cache, and with a kill inside `replace_log`.
- A backup, a split or a rebuild whose source's reads hang. Memory under a real cgroup. The TypeScript client under faults.
