# The promises, checked an eleventh time

Someone who wrote none of the code read the riskiest changes since e897bacf, and checked **a1205f4b** on real processes. What clients sent and got back was recorded and judged.
Every run used that commit's release build, but for two. The old folders used its test build. The tutorial was built against 7b866f6c, which also supplied the Python and TypeScript SDKs.
**Later fixes were not checked,** among them 834c3f62 (backups to S3) and 17d2a7f2 (the SDKs' options).

**No run lost confirmed data, gave a wrong answer or charged twice.** Four runs failed, and are listed below.

## Random faults at 30,000 checkouts a second

These ran one at a time on 32 cores, with three nodes and flushes of 8 ms.

| code and judge | faults | checkouts | what it kept up with | payments closed |
|---|---|--:|---|--:|
| linked, `skylark load` | 6 in 55 s: kills of one and of all, a pause, cuts | 1,650,886 | The whole rate between faults, with a median of 10.6 ms. 5.2% had to be sent again. | 137 |
| linked, `tools/independent` | 10, with an old and an empty disk | 1,263,811 | 29,808 begun in the median second. Its clients hold back during a backlog. | 1,285 |
| Rust workers, `skylark load` | 5 in 45 s, of which 4 hit workers too | 1,347,171 | **About 20,400 a second** at the first try, with a median of 628 ms. 18% were refused before any fault. | 744 |

In all three every answer was right, and the books balanced.

## The other runs

Up to 13 shared 24 cores with two builds, at a load of up to 80. They say nothing about speed. The storms' scripts are not in this repository.

| runs | what they did | verdict |
|---|---|---|
| power cuts (5) | Lost page caches on ext4 and XFS, under 496,000 checkouts, during splits and after commands. Two also lost a disk's cache. | Held, but for failure 2. |
| splits among faults (4) | Skylark, `transfers` and Python workers. | Held, but for failure 1. |
| gzip and half-closes among faults (3) | 22,000 gzip bodies and 27,000 half-closed requests, with chunks and byte order marks. | Held. |
| the same with no fault (2) | With and without TLS, 1,500 whole requests each got an answer. 309 truncated, damaged or oversized ones got a 4xx, and had no effect. | Held. |
| a hung disk of five (1) | Five times, two to four other machines restarted, twice with an empty disk. Service returned in 3 to 12 s. | Held. |
| the tenth check's storms (11) | Chains of backups, restores, new addresses, full disks, tokens, five replicas and lost zones, with workers in three languages. | Held. |
| its findings 1, 2, 3 and 6 | A taken time counts as skipped. The run shows as stuck. Five replicas are restored as five. A revocation can be repeated. | Mended. |
| the folders of 6f4629af | All 15 tests. | They open, but see failure 3. |
| the tutorial of 6f4629af | Both programs and their commands work with no change. Its test passes, and fails without the undo. A booking that the old build began ends under the new one. | Held, but see failure 4. |

## Every run that failed

1. **In the independent `splits`, 70 checkouts outlasted a machine's 42 s away** (promises 16 and 99). The last ended 70 s after the kill. No split had begun, and no other rule was broken.
   The checker had raised the rate from 500 to 2,000 a second, on the crowded host. Three of the 70 were read: their clients got 503 after 503, and then a right answer. That looks like an overload, in which
   a client that retries no longer gets in first. **The cause is not proved,** and the run was not repeated on a quiet host.
2. **Six power cuts of five machines in 50 s closed 972 of 78,619 payments,** or 1.2% (26). That is [the known limit](bugs/crashes-leave-many-unresolved.md).
3. **One test of an old folder found its port in use.** The test before it had opened the same archive. The harness waits for `up` but not for its killed nodes, and then leases their addresses again. Alone, the test passed.
4. **The tutorial did not compile against 6f4629af itself,** because a fresh lock file takes `sfa` 1.0.1. It did with 1.0.0. Against the new tree it needs no such step.

## The verdicts

*Held* means that these runs did not break it, and no more. The numbers are those of the [sixth check](promise-check-6.md#the-verdicts).

| promises | verdict |
|---|---|
| 1–6, 8–11, 15, 17, 18, 20–25, 28, 30, 32, 36, 37, 62, 64, 68, 71–76, 83, 90, 105, 107, 109–111 | Held. |
| 16 | Held at 30,000 a second. **Broken once,** by failure 1. |
| 26 | Held at 30,000 a second. **Broken once,** by failure 2. |

**Not checked:** every other number; a rolling upgrade to a next release; splits of large shards; CORS and traces; faults among workers that were keeping up with a high rate.

Reading found one narrow hang, which was not reproduced. The handler of aborts takes the affinity monitor's lock, so an abort on the monitor's own thread, as from a failed allocation, would not restart the node.

## The changes to tests since e897bacf

| change | verdict |
|---|---|
| The two marks taken off; calls queued in workers; gzip | As strict, or stricter. |
| The test of background threads' cores | It went with its mechanism. |
| A `traceparent` with a short trace id | **Eased** by that one case. It bears only on traces. |
| [The second run on nine machines](five-replicas.md) | The first test was wrong: two waits of 30 s cannot fit in 49 s, which predicts 1,517 late checkouts against 1,499. But the second is **not as strict,** since no client had a request at an ingress that went silent with the zone. Ordering all nine so that neighbours differ in zone would have kept that. Together they show safety with all nine, and service only for clients of the surviving zones. |
