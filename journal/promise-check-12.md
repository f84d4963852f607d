# The promises, checked a twelfth time

A model that wrote none of the code checked the release build of **fd601fbf** on real processes, after the data path was rebuilt. What clients and the gateway sent and got back was recorded and judged.
**Later commits were not checked,** among them c1b4990e (the successors of a leader that must leave).

**No run lost confirmed data, gave a wrong answer or charged twice.** One run on that build failed, and so did one rehearsal on an earlier build. Both are [listed below](#every-run-that-failed).

## The promises and their verdicts

*Held* means that these runs did not break it, and no more. The numbers are those of [the guarantees](../docs/concepts/guarantees.md#the-promises).

| promise | how it was checked | verdict |
|---|---|---|
| 1, 4, 7: nothing shown is undone, lost or revived | Every checkout was read again after the last fault. | Held. |
| 2: an acknowledged checkout ends, and is charged at most once | The gateway removes no duplicates, and logs each call. | Held. |
| 3: held seats equal booked seats, and no orphan stays | All nine books, all stock and all spent points, after each run. | Held. |
| 5: nothing is released early | No answer or charge may pass a shard that has no quorum. | Held, but see failure 1. |
| 6: exact rollback, **now with shared shards** | Six crashes with flushes of 300 ms. 178 checkouts were rightly rolled back, and none of 616 bystanders in flight. | Held. |
| 8: a fault, or one old or empty disk, costs only time | All runs. Every shard must catch up within 60 s. | Held, but see failure 2. |
| Reads show all confirmed changes. One id has one body and one outcome. Errors have the contract's form. | All runs, over HTTP/1.1 and HTTP/2, and 278 rules that need no fault. | Held. |
| Node faults leave at most 1% unresolved | At most 0.25% in any run. The gateway's mischief closed more, which the contract allows. | Held. |
| **New:** `/v1/cluster` has a row for each instance, with its shard's leader and incarnation | In 7,575 views, no row was doubled, and rows of one shard agreed, also on replicas and `caught_up`. Every name in an outcome had a row. | Held. |
| **New:** a replica is rebuilt by copying files | 690 copies were installed, and 25 rebuilds met a second fault. Several runs emptied all three replicas in turn, so that the books were read from copies alone. | Held. |
| **New:** the data of 499d1cdc opens after a crash, with its runs | Four clusters of that release were killed under load and started on the new build. One record spans both lives. | Held. |

## The runs

Two ran at a time on six cores of a host whose load reached several hundred, with the data in memory (tmpfs). They say nothing about speed. Flushes took 8 ms unless the table says otherwise.
The 23 runs with a record have **4.2 million requests, 607,000 confirmed checkouts and 320 faults,** counting spells of a bad gateway and planned changes as faults.

The judges were `tools/independent` and `tools/cases/record/storm.py`. A copy of the first was given more faults, more kinds of gateway answer and the rule about rows. Those additions are not in this repository.

| runs | cluster, and checkouts a second | faults | requests |
|---|---|---|--:|
| rebuilds (3) | 3 nodes of 1, 2 and 3 threads; 1,000 | With 20 to 65% of the files copied: the receiver, a sender or all are killed, either is paused, or the link is cut or lossy. A half-made copy and a much older disk are put back. One run splits its shards among kills. | 977,782 |
| 400 instances (3) | 12 and 24 shared shards on 6 and 12 nodes; 1,000 and 500 | Kills during a rollback and a rebuild, pauses, cuts, replacement of a paused node, old and empty disks. | 779,216 |
| exact rollback (2) | 60 instances on 6 nodes, and 400 on 12; 500 | One machine, or all three of a shard. | 405,918 |
| gateway (1) | 3 nodes; 1,000 | A fifth of the calls are slow, get a 5xx or are dropped, before or after the charge. Or their answer is chunked, dribbled, cut short, unframed, preceded by a 103 or followed by a silent close. Nodes are killed and paused meanwhile. | 307,848 |
| upgrades (4) | 3 and 6 nodes, one run with Rust workers; 500 to 1,500 | The old release is killed behind a bad gateway, with one disk emptied, or in mid-rebuild. Then come rebuilds, splits, kills, and a disk of the old format put back. | 1,012,314 |
| Rust workers (1) | 3 nodes; 500 | Workers and nodes are killed and paused, a machine is cut off, and a sender dies in mid-rebuild. | 151,492 |
| `backup`, `corruption`, `planned-six` (3) | as in `tools/independent`; 500 | A restore, damaged files, a rolling restart, growth and draining. | 213,268 |
| storms (6) | 3 to 6 machines, up to 400 instances, 3 and 5 replicas; two with Python workers | 170 random faults, two or three at a time, with seeds 1211 to 1216. Two runs also split and drain, and one has flushes of 40 ms. | 360,637 |

One more run was judged by `skylark load`: 330,243 checkouts at 3,000 a second. Each of three nodes was emptied in turn, with 111 to 157 MiB to copy, and halfway the receiver, a sender or all were killed.
Each time all had caught up within 2.3 s. Every answer was right, and the books balanced.

## The judges can fail

- A control run put the whole cluster's folder back by three seconds, which no promise covers. The judge reported 1,053 things undone, 34 checkouts that never ended, 11 second charges and 6,924 errors in the books.
- A real record was forged in six ways: a second charge, a lost checkout, another booking code, a lost row, an orphan row, and rows of one shard that disagree. Each was caught, and the record itself passes.
- `storm_doctor.py` caught the first 31 forgeries of two of these storms' records, and missed none. It was stopped after 90 s, before its last.

## Every run that failed

1. **On six nodes, the judge reported 1,579 early releases. The scenario was wrong.** It paused a node for long enough to have it replaced, and then killed two of what it took for a shard's three replicas.
   Meanwhile the paused node had been moved back. The nodes' logs and `/v1/cluster` both show that one victim had left both shards in question over 0.3 s before the kill. So they had a quorum, and were right to serve.
   No other rule was broken. The scenario was replaced by one with the same faults and rate, in which that kill comes before the pause. It ran once, and passed. A second reader, also a model, went through the record's views: the victim was no longer a replica at 44.3 s, and was killed at 44.6.
   The replacement has the same faults and the same judge, and only then stages the loss of a quorum that was meant. So it is as strict.
2. **In a rehearsal on an earlier build, 16 checkouts outlasted a machine's 41 s away,** just after an upgrade at 1,500 a second. Three runs and a compiler shared the six cores, and most requests meanwhile got a 503 or no answer. No other rule was broken.
   The two runs beside it were slow too, so it looks like an overload, as in [the eleventh check](promise-check-11.md#every-run-that-failed). **The cause is not proved.**
   On the release build of fd601fbf the same scenario ran once at the same rate, and passed: its slowest such checkout took 6.8 s. The rates of most other scenarios were lowered after that rehearsal, to those in the table.

The other 19 rehearsals passed, on that earlier build and on the test build of fd601fbf. One of them was this scenario at 500 a second. They are not counted above.

## Seen in the logs

- Nodes log `WARN recv PING ack that we never sent` with no fault at all, and hundreds of times in an overload. The line is `h2`'s, and the PINGs seem to be the ingress's own (`crates/node/src/ingress/ping.rs`). No answer was affected.
- In a storm with growth, a machine whose whole folder had been emptied was refused for a moment as belonging "to another cluster". It booted again 60 ms later, and caught up.

## Not reached

- Rates above 3,000 a second, more than twelve nodes, stores above 157 MiB, and runs of over two minutes.
- Real disks: lost page caches, and hung or full disks during a copy. Damage to a sender's files during a copy.
- Exact rollback *within* a shared shard. The judge excuses any checkout that has a step on a shard whose leader died, so only the simulator checks that.
- Faults with TLS, zones, TypeScript workers or `--workers mixed`, and malformed HTTP/2 frames.
- Backups of 499d1cdc, and the folders of earlier releases.
- The promises about how long a fault stalls a shard, and about overload.
