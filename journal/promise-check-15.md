# The promises, checked a fifteenth time

A model that wrote none of the code checked the release build of **14daba30** on real processes. That build has reads with no write, compressed entries, inputs as deltas, `flow.map`, serial workflows, many starts in one request and the Kafka consumer.
What clients and outside systems sent and got back was recorded and judged. Ten runs were then made on [**24ea1945**](#the-later-build), which has the fixes made since.

**No run lost confirmed data, showed a stale or rolled-back read, or charged twice.** Of 44 runs on the first build, three failed and one did not start. Of the ten, one failed. They are [listed below](#every-run-that-failed). The four met known issues, and no new bug was found.

## The promises and their verdicts

*Held* means that these runs did not break it, and no more. The numbers are those of [the guarantees](../docs/concepts/guarantees.md#the-promises), and the figures are of the first build.

| promise | how it was checked | verdict |
|---|---|---|
| 1, 4, 5, 7: nothing shown is early, undone, lost or revived | Every run and checkout was read again after the last fault. | Held. |
| 2: an acknowledged run ends, and is charged at most once | The gateway removes no duplicates, and logs each call. | Held. |
| 3: held seats equal booked seats | All nine books, all stock and all spent points, after each run of Skylark. | Held. |
| 8: a fault, or one old or empty disk, costs only time | Every shard must catch up within 60 s. | Held. |
| Node faults leave at most 1% unresolved | Every run of `tools/independent`. | **Broken twice, at 1.29% and 1.05%:** failures 3 and 4. |
| **New:** a read with no write has all that was shown before it was sent | 160,000 answered queries and views, asked of every ingress, and polls beside them. A node was frozen 118 times while others took its shards, and woke cut off: alone, or beside a follower that had just restarted or been emptied. Also cuts one way, late links, handovers, splits and five replicas. | Held. While cut off, the woken node spoke only of runs that had ended. |
| **New:** no read or 202 is taken back | Each line of a ledger draws a nonce, and all that was shown must begin the final ledger. A start was sent twice and never again, so an early 202 would end as a 404. All nodes were killed at once 97 times, and three runs had flushes of 150 ms. | Held. |
| **New:** a serial key's runs keep their order, and never overlap | 29,600 runs on 1,431 keys, started singly, in lists and by a parent. Some failed with an undo, or were cancelled or killed. | Held. |
| **New:** `POST /v1/starts` starts each once and in order, and refuses just the bad ones | 2,593 answers. Each list raced a part of itself, whose client often left. | Held. |
| **New:** a map runs each item once, keeps its bound, and returns just the failures | 1,321 maps of 43,800 items: handlers, plain steps, at-most-once effects and children. The bound was checked for children only. | Held. |
| **New:** an input that is journaled as a delta arrives as it was sent | 570 agents in Python, whose context grew, shrank and was reordered. Each try's digest was compared, and 411 inputs were sent again. 46 agents passed the 16 MiB after which a replay sends digests. Of 2,274 linked agents only the end and the output's length were checked. | Held. |
| **New:** a body of 1 MiB is stored whole | 61 by their digest, and 34 by their length. | Held. |
| **New:** a backup has all of these that were acknowledged before it | 16 restores with runs in flight, after which the same clients went on. | Held. |
| **New:** compressed entries change no answer | Three runs with `--flush-ms 40 --flush-depth 1`: kills, old and empty disks, splits and backups. | Held, but see [below](#how-far-compression-was-reached). |
| **New:** a Kafka event has one run, in its partition's order, or is a dead letter | 4,666 events and two consumers. Consumers or the broker were killed or paused 31 times, beside the nodes' faults. | Held. |
| With `--log-once`, every answer is as without it | 16 of the runs, on 3 to 12 machines. Six were barrages, which kill a step's shard and its barrier's within 60 ms. | Held. |
| Questions, streams, plain steps and repairs | 7,735 questions and 24,000 events, as in [the last check](promise-check-14.md). | Held, but for **a known bug:** failures 1 and 2. |

## The runs

Up to six ran at a time on five cores, with the data in memory (tmpfs). The host's load average was often above 800, so the runs say nothing about speed.

| runs | what they are |
|---|---|
| 31 of [`storm.py`](../tools/cases/record/storm.py) | 843,000 requests under 892 faults. Seeds 1501 to 1522, 1531 to 1537 and 1541. The loads `bank`, `topic` and `shapes` are new, and so are the faults `wake-…` and `restore-all`. |
| 13 of [`tools/independent`](../tools/independent/scenarios.go) | 3.2 million requests and 697,000 confirmed checkouts. `barrage-splits` twice, `barrage-switches`, `barrage-once-six`, `-twelve`, `-sale`, `-splits` and `-splits-six`, `odd-rebuilds`, `odd-sale-handbacks`, `planned-after-crashes`, `suspicion` and `rules`. |

For example:

    storm.py bank --faults wake-alone,wake-all-but-one,wake-all-but-one-emptied --lanes 1 --spans '[0.5,1,2]' --rate 4
    storm.py bank --faults restore-all,kill,pause,kill-all-workers --lanes 1 --spans '[0.5]' --rate 12
    storm.py shapes --reshape --machines 4 --rate 15 --up=--log-once

The judge of `bank` was given ten forgeries of an honest record, such as a stale read, an early 202, an overlap and a changed input. It caught each. They are not in this repository.
No build with a deliberate bug was run, so it is not shown that these faults would provoke a stale read from a careless leader.

### How far compression was reached

A busy thread leaves its entries plain, and these threads were starved. At 1,000 checkouts a second on this host, the build flushed 3% fewer bytes than the last one with a flush of 8 ms, and 8% fewer with 40 ms.
With 40 ms and `--flush-depth 1` it flushed 33% fewer. So three runs were added with those flags. The others met few compressed entries.

### The later build

24ea1945 changes when leaders are handed back, a map's deadlines, the room kept for large answers, and the SDKs. Its scenarios also strike a backup before its first answer. The ten runs had 726,000 requests.

- These passed: `odd-sale-handbacks`, `planned-after-crashes`, `barrage-once-six`, and six storms with seeds 1551 to 1556. The storms were `bank` with woken leaders, with splits while logging once, and with restores; `topic`; `shapes`; and `app`.
- `barrage-splits` with `--flush-depth 1` failed, as number 4 below.

## Every run that failed

1. **`desk` with seed 1508,** and
2. **`desk` with seed 1513, logging once: [a killed run forgets the questions that it had not answered](bugs/killed-run-forgets-questions.md).** In each, one id got `unanswered` for another value, where 409 is promised. The bug is open, and has a case.
3. **`barrage-once-twelve` left 1,017 of 78,790 checkouts unresolved,** where the contract allows 1%. All else in it held. 719 were closed just after all three replicas of three payment shards had restarted, with a backlog of 35 s on a starved cluster.
   That fits [the known limit](bugs/crashes-leave-many-unresolved.md). To see whether the build had made it worse, the scenario then ran once on this build and once on the one before, side by side. They left 0.07% and 0.11%. Their blows are random, so that is weak evidence, and the failure stands.
4. **On 24ea1945, `barrage-splits` with `--flush-depth 1` left 854 of 81,054 unresolved.** All else in it held, its restore included. Its three nodes restarted 52 times in 75 s, with flushes of 40 ms and one at a time.
   That fits the same limit. With these flags the first build left 0.88%, and without the added flag 0.47%. It was not run again.

### Runs with no verdict, and changes to the judges

- `bank` with seed 1514 did not start, since its command gave the workers' services as `TIDEWATER_OWN_SHARDS`. With `all` it passed.
- Eleven rehearsals ran on slightly earlier builds, and seven passed. One crashed the new judge, one did not mark its cluster file as `restore` asks, and one did not start for a mistake like the one above.
  One failed a first draft of a rule, which demanded a call for each item that a map reports done. The gateway had [closed](../docs/concepts/guarantees.md#closed-calls) all eleven that lacked one, and the step returns that as its result. The rule now allows it.
- On the first build, the scenarios held a blow at a backup until it had had an answer, and began no `grow` or backup during an election.

## Not tried

- Promise 6, exact rollback, and all limits on time but the minute in which runs must end and shards catch up.
- Real disks. A killed process keeps its page cache, so only the delayed flushes stand for a power cut.
- Maps, serial workflows and the deltas of workers in TypeScript and Rust. Maps of over 1,100 items, with deadlines, or cancelled.
- Serial runs that pause, continue or are forked, and deploys of changed code.
- Reads amid expiries and the eviction of sleeping runs. Scans were made only by Skylark's books.
- Restores with a list of calls, for the new features. Zones, TLS, upgrades and overloads.
