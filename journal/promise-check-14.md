# The promises, checked a fourteenth time

A model that wrote none of the code checked the release build of **f1a6ed3a** on real processes. That build has logging once, splits that resume, backups by files, followers that only log, questions, streams, plain steps and repairs.
What clients and outside systems sent and got back was recorded and judged. Six runs were then made on **b56a0f6e**, which adds one fix to the sending of snapshots.

**No run lost confirmed data, changed an answer or charged twice.** On f1a6ed3a, six of 44 runs failed, and are [listed below](#every-run-that-failed). One of them found [a small bug](bugs/killed-run-forgets-questions.md). All six on b56a0f6e passed.

## The promises and their verdicts

*Held* means that these runs did not break it, and no more. The numbers are those of [the guarantees](../docs/concepts/guarantees.md#the-promises), and the figures are of both builds.

| promise | how it was checked | verdict |
|---|---|---|
| 1, 4, 7: nothing shown is undone, lost or revived | Every checkout was read again after the last fault. | Held. |
| 2: an acknowledged checkout ends, and is charged at most once | The gateway removes no duplicates, and logs each call. | Held. |
| 3: held seats equal booked seats | All nine books, all stock and all spent points, after each run. | Held. |
| 5: nothing is released early | Checkouts were begun on shards that had no quorum. | Held, but **logging once changes its meaning:** failure 2. |
| 6: exact rollback | Four crashes with flushes of 300 ms, logging once. None of 756 bystanders in flight was rolled back. | Held. |
| 8: a fault, or one old or empty disk, costs only time | Every shard must catch up within 60 s. | Held. |
| Node faults leave at most 1% unresolved | The most was 0.92%, in a barrage on a starved cluster. | Held. |
| **New:** with `--log-once`, every answer is as without it | 29 runs, on 3 to 12 machines, and with a node for each shard. The nodes logged 1,779 rescues, and 987 of them had records: 9,682 in all. | Held. |
| **New:** that setting may change from one start to the next | Six kills of a loaded cluster, each followed by a start in another mode. | Held. |
| **New:** a split goes on when its parent changes leader or restarts | 78 splits under barrages, on f1a6ed3a. For 60, the logs show that one process began the copy and another released it. | The books held. Whether a copy went on or began again cannot be seen from outside. |
| **New:** a backup by files has all that was acknowledged before it, and its restore charges nobody again | Eight restores, of up to 194 MB. Seven were of a backup with `--base`, whose commands met kills, pauses or cuts, and whose first try was killed if it had not ended. Every checkout was then sent again. | Held. |
| **New:** `--log-only-followers` changes no answer | Six runs at 4,000 to 6,000 a second, with kills, pauses, cuts, old and empty disks, splits and a backup. Five took increments: 362 in all. | Held, but see [the long waits](#long-waits). |
| **New:** a question's id has one answer, and its steps stand | 14,500 questions, each asked again at the end, and many at two ingresses at once. Each step draws a nonce, so one that ran again would show. Runs continued, and were killed. | Held. |
| **New:** its id with another value gets 409 | A tenth of the questions had a rival. | **Broken after a kill:** failure 1. |
| **New:** a stream has each item once and in order | 15,500 readings of 45,000 events, with 1,300 aborts. Readers used Server-Sent Events, pages and the Python client, and the first two often changed ingress. The items that stand must be those of the try whose result counted. | Held. |
| **New:** a plain step runs only on what is durable, and keeps its key | 2,489 steps, of which some raised, lost their worker or passed a deadline. | Held. |
| **New:** no repair repeats an at-most-once call, or changes a reported outcome | 8,300 calls. Two operators raced to settle 1,796 steps and to make 2,171 forks, also of forks, of killed runs and with `from_step`, amid retries. | Held. |

## The runs

Up to six ran at a time, each on two to five cores, with the data in memory (tmpfs). Other work often kept the host's load average above 700, so the runs say nothing about speed.

| runs | what they are |
|---|---|
| 41 of [`tools/independent`](../tools/independent/scenarios.go) | **16 million requests and 4.3 million confirmed checkouts.** 21 are the new `barrage` scenarios, with over 345 [blows](../tools/independent/host/barrage.go): kills of a step's shard and its barrier's within 60 ms, leaders cut from their followers and then killed, kills in mid-rescue, and kills of all nodes twice over. The rest are older scenarios, most with one of the two new flags. |
| six of `tools/cases/record/storm.py desk` | New. Questions, streams, plain steps and repairs together, in Python workers, under 278 faults of nodes, disks, links and workers. Seeds 1401 to 1403, 1405, 1406 and 1409. Two split shards meanwhile. |
| two of `storm.py skylark`, and one of `storm.py app` | Logging once, under 169 faults. Seeds 1404, 1407 and 1408. |

On b56a0f6e ran `barrage-once`, `barrage-once-six`, `barrage-once-twelve`, `barrage-once-splits`, `barrage-log-only`, and `desk` with seed 1409.

The judge of `desk` was given eight forgeries of an honest record, such as a second charge, a lost step and an item that no reader got. It caught each. Those forgeries are not in this repository, nor is the variant that uses the Python client.

## Every run that failed

1. **`desk` with seed 1401: [a killed run forgets the questions that it had not answered](bugs/killed-run-forgets-questions.md).** Two of 3,858 ids got `unanswered` for another value, where 409 is promised. It is open, and has a case.
2. **`slow-flush` with `--log-once`: nine checkouts were charged while the followers of one of their shards were paused.** Some were also confirmed meanwhile. The judge takes that for an early release.
   It is what [logging once](../docs/internals/log-once.md) is meant to do, since their carriers had the records. All nine had the same outcome after a later kill of every node, and the books were right. The rule is unchanged, so this scenario can fail with that flag.
3. **`planned`: the leaders were "not spread evenly", at 6, 10, 10 and 10.** The scenario is wrong. It counts a shared shard once for each of its services, and each machine led two real shards.
4. **`five` with `--log-once` failed in the same way,** at 7, 7, 4, 7, 7 and 6, and again each machine led two.
5. **`splits`: `grow` exited with 4.** The scenario runs it as it starts the nodes that it has killed, before any listens. That is the documented code for a cluster that does not answer.
6. **`barrage-splits` at 3,500 a second on two cores: `backup` exited with 4,** since no ingress answered its first request, just as a blow was dealt. So that run restored nothing. Its books were right. A later run at 2,500 a second on five cores passed.

Scenarios 3 to 5 fail alike on the build from before these features, with no flag. None is in CI. The scenarios of failures 2 to 6 were mended afterwards:

- Leaders are counted by Raft group, with the same tolerance.
- A command is run only once an ingress answers. A backup that is struck before its first answer may exit with 4, and must then succeed when it is run again.
- Logging once, a checkout may pass a shard without a quorum only if that shard's leader runs, and the step has a carrier. The payment's shard and the home must still save what passes their barriers.

### Runs with no verdict, and changes to the judges

- `storm.py app` with seed 1408 crashed its judge, which took every label for the application's own. The cluster had added `failover:failed-call`, as documented. With that mended, the same record passed.
- One scenario did not start, since `up` refuses `--log-only-followers` with `--log-once`. The manual now says so, and the scenario has only the first.
- Six rehearsals ran on an earlier build. Three barrages passed, and one did not start for lack of the flag. Two of `desk` failed two first drafts of its rules, which were then changed:
  - A 422 was taken for a fault, but a run that is being killed [refuses signals](../docs/coding/stopping.md#killing). The rule now allows it only for such a run, and only if the question has done nothing.
  - A 409 was demanded for another value under any id that did not get `ended`. It is now demanded only once the question is seen to have acted. So the rule misses the part of failure 1 in which a killed run had not acted.

### Long waits

In three runs with `--log-only-followers`, checkouts from the first second of a tolerated fault took 21, 24 and 30 s to end, where the judge allows 40. Those clusters had 4,000 to 6,000 checkouts a second and debug logs on two to four cores of the loaded host, and refused many requests.
**No run without the flag was made at that load, so the cause is not known.** Logging once, the longest such waits were 11 s in `sale` and 18 s in `five`.

## Not tried

- Real disks. A killed process keeps its page cache, so only the delayed flushes stand for a power cut.
- Logging once: an override, a shard that stays away while others wait for it, machines that differ in the setting, zones, TLS, and more than 12 machines.
- Backups to S3, `--trust-base`, `--hard-links`, and lists with identities. The restores used bare ids.
- Tentative items, stream tokens, gaps, and the limits on items. Heartbeats, and that an interrupted call is not made again.
- Repairs in bulk, a settlement with a failure, forks with undos or children, `check`, and deploys of changed code.
- The new features in TypeScript and Rust, table lifetimes, upgrades and overloads.
