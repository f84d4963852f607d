# The promises, checked a ninth time

Someone who wrote none of the code read the changes since cf01327a, and checked the release build of **3fd3b57c** on real processes. What clients sent and got back was recorded and judged.
Six runs were of later builds with the mends below, five of them with 3a0c0534's backups too. The checker wrote those mends, so nobody independent has checked them.

**No run lost confirmed data, changed an outcome or charged twice.** Reading found one wrong answer and two broken promises, and a third was reported from the simulator. All are mended.

## What was mended

| promise | what went wrong | mend | test |
|---|---|---|---|
| 21 | A search for unfinished runs, or by a label, left a run out for an end or a new label that rested on another shard's unsaved work. Only the runs that it found were waited for. | It also waits for those that it may have wanted before. Waiting for every run would let one stopped shard block all searches, so each run keeps a Bloom filter of its replaced labels. | `a_search_leaves_no_run_out…` |
| 110 | A new leader repeated an idempotent call at once, under the first attempt's permit. | It drops the step until a period has passed. Opening the call and waiting would hold up splits, and use up its deadline. | `a_new_leader_keeps_to_the_rate…` |
| 39, 110 | Each jump of a monotonic clock took up to 0.2 s off a period. Repeated jumps let 20 calls through for a rate of 10. | A tick over 75 ms, and half as long again as the one before, adds no age. A lower cap on every tick would slow a busy node's retention and rates for good. | `a_rate_holds_while_the_clock…` |
| 112 | Signal-with-start started workflows on short disks. A schedule's changes, being workflows, were refused, while its runs went on. | The reverse. | `while_disks_are_short…`, `a_schedule_can_be_paused…` |

The first three tests were seen to fail without their mends. These suspicions came to nothing: a repeated signal to a run that stayed behind in a split, a schedule resumed within a repeated hour (now a test), and a vote asked for before the candidate's log is saved.

## What was run

The host's load was between 80 and 430, so none of this says anything about speed. The storms' scripts are not in this repository.

| runs | what they did | promises |
|---|---|---|
| 12 storms with Python workers | 9,442 runs under limits, of which 898 were killed or cancelled; 4,081 runs of schedules with every rule for overlaps; 6,260 signals; 1,102 views; 709 searches. They met 325 faults and changes: kills, pauses, cuts, old disks, splits, drains and four restores. Two storms had five replicas. Two stalled a shard's disks before killing it, which rolled 66 runs back. | 74-76, 83, 110, 111 |
| one of those | Tokens were revoked while a machine was dead, paused or cut off, and it then restarted with an old disk. A limited token got 403 on nine other routes. | 91 |
| 6 storms with the independent judge | 579,000 checkouts, at 900 to 2,700 a second, on mock disks with a volatile cache. Of 219 power cuts, 92 lost or tore unflushed writes. Three storms had five replicas, one of them with lost zones. One had seven machines and a coordinator of five, and replaced replicas after 2 s. | 1-11, 37, 42, 109 |
| `tools/independent/run five` | 109,000 checkouts at 1,000 a second. | 16, 17, 42 |
| 2 storms of Skylark and `transfers` | Splits and resumable backups among faults, and then a restore. | 62-64, 68-71, 90 |
| the eighth check's wrong 404 | It is mended. | 10, 98 |

## Every run that failed

1. **One kill after 8 s without the gateway still closes over 1% of a 15 s run with workers** (26), in four runs. Rust workers closed 45 of 2,130, where they had closed 752. Mixed workers closed 133, because TypeScript's client did not count a call as queued while it reconnected.
   With that mended they closed 30 and 55. Each worker may have 16 calls queued, as the guarantees now say.
2. **Skylark closed 71 of 5,957 payments** (26) in a storm with 25 faults and changes in a minute. That is [the known limit](bugs/crashes-leave-many-unresolved.md).
3. **Eleven idempotent calls came in one period, for a rate of ten** (110). One was a repeat, 3.6 s after its step had been called elsewhere, at the moment when a worker woke from a pause of 11 s. No limit can stop a paused caller, and `docs/coding/rate-limits.md` now says so.
4. **Two storms failed by a fault of the judge.** It expected a search by label to find every acknowledged run, also one that had not set the label yet, or was stopped before it could. It now demands every run that was ever seen with the label. Their other rules held.

## Not checked

30,000 checkouts a second; jumps of a real clock; machines known by name, the stop notice and full disks, which were only read; polling workers; the new features in TypeScript or linked code on real processes; backups to S3 or with a base; the old folders.
Nothing recorded whether the power cuts met uncompressed flushes, though the nodes were overloaded.
