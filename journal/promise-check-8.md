# The promises, checked an eighth time

Someone who wrote none of the code checked the release build of **cf01327a**, aiming at what [the seventh check](promise-check-7.md) left out: thousands of checkouts a second, disks that lose their own cache,
and the places where two new things meet. Every node and worker was a process of its own, and what clients sent and got back was recorded and judged. The verdicts say nothing about a later commit.

**No run lost confirmed data, changed an outcome or charged twice.** Two bugs were found: a wrong 404 on the operator's routes, and needless unresolved payments with workers. One starved cluster stalled, and its cause is not proved.

## What was run

The host was shared, and its load was between 50 and 165. So none of this says anything about speed.

| runs | what they did |
|---|---|
| `skylark load` (2) | 960,000 checkouts offered at 30,000 a second to linked code, and 321,000 at 10,000 to Rust workers. In 32 s, one, two and all nodes were killed and one was paused, each time with workers if there were any. Only a third and two thirds of the checkouts were answered at the first try. The rest were sent again. |
| `tools/independent` (6) | `peak-silences` at 10,000 a second, `workers-rust` with TLS at 500, and `short` with mixed workers at 1,000 passed, with 602,000 checkouts. Three more are failures 3 and 4. |
| `skylark chaos` (6) | `kill-shard`, `kill-during-recovery`, `second-restart`, `corrupt-tail`, `corrupt-middle` and `full-disk` passed at 1,000 a second. |
| storms (33) | Their scripts are not in this repository. A storm may be in several rows below. |

| storms | what they did |
|---|---|
| power cuts (17) | Each machine had ext4 or XFS on a mock disk with a volatile cache, whose flush takes 3 or 10 ms. A cut loses the page cache, and a random part of the unflushed writes, torn at 512 bytes, at 4 KiB or not at all. Machines restarted after 334 cuts, of which about a third lost such writes. No node took one for damage. |
| heavy (7) | The independent clients and judge, with 823,000 checkouts offered at 1,500 to 4,000 a second, all among power cuts. They met splits with Rust workers, lost zones, suspensions and overrides. |
| suspensions (3) | With one replica suspended, one or both of the others lost power nine times, some with an old or empty disk. |
| sagas (7) | 13,900 runs in Python and TypeScript put holds, charges, idempotent calls and children under timeouts. Some were cancelled, and 1,037 killed. 6,733 calls and children succeeded unheard, and their runs' endings named them all. Workers died with nodes, in splits, and of their own code. |
| restores (3) | Each machine was restored, twice with zones, and `init` met power cuts. Sleepers in TypeScript and in linked code then went on among more faults. |
| old folders (2) | The Skylark folder that 6f4629af wrote was first opened among power cuts, and then served among more. |

As a control, on an earlier build, the mock disks ignored flushes for half a second before a cut. The judge then reported lost checkouts and second charges.

## Every run that failed

1. **A kill got 404 for a run that had succeeded** (promises 10 and 98), once by chance and once in a storm written to show it. Deploy a worker's service and end a run. Kill every machine, empty one's folder, and start that one alone.
   It answers "no such workflow has been started under this id" to `GET /v1/runs/SERVICE/NAME/ID`, and to its `timeline`, `kill` and `cancel`. `/v1/runs` and `/v1/services` are empty, with 200.
   Those routes trust the node's own layout, which lacks the service until another node answers. The clients' routes ask the coordinator first, and rightly give 503.
2. **With workers, one kill left a third of all payments unresolved** (promises 26 and 122), in two storms. The gateway refused connections for 10 s, at 160 checkouts a second. After 8 s the machine that led `payment` was killed, with its workers.

   | the code is | unresolved | of |
   |---|--:|--:|
   | linked | 17 | 2,078 |
   | in Rust workers | 752 | 1,970 |
   | in mixed workers | 667 | 2,130 |

   Linked code has no more intents logged once [16 calls wait in `queued`](bugs/crashes-leave-many-unresolved.md#fix). For a worker, `has_caller` in `shard/effects/rooms.rs` asks only whether a connection's window has room, and the SDKs have no `queued`.
   Both [were mended later](worker-speed.md#what-each-change-gained), which leaves 47 and 48.
   **So workers do widen the window needlessly, when calls queue in them.** That is not shown to be the cause of the seventh check's 1.03%, whose gateway refused no connection.
   The same scenario with mixed workers, on eight quiet cores and at five times the rate, now left 0.04% unresolved by node faults. So that failure probably came from starvation, which makes each crash meet a backlog.
3. **`short` with mixed workers stalled** at 1,000 a second (promises 16 and 17), on cores that it shared with four other clusters and several builds. It was overloaded before the first fault, and ended about 150 checkouts a second.
   An emptied replica of `checkout/0` took 158 s to catch up, one node fell silent again and again, and the final audit got 503s. The judge also reported wrong books and reads, because it takes a checkout with no known outcome to hold nothing.
   So the cluster was resumed without load, every checkout and the books were read again, and the whole record was judged anew. Only the stalls remained, and 1,459 checkouts that had never been acknowledged or started.
   The scenario passed on quiet cores. Starvation is the likely cause, but the node's silences were not explained.
4. **Two runs were stopped unjudged,** since they were as starved: `workers-rust` at 2,000 a second, and `workers-mixed` with TLS at 1,000. In both, checkouts had outlasted faults that should be tolerated by 40 s, so they would have failed.
5. **Four storms failed by the scripts' mistakes.** Two gave TypeScript's `serve` several services without an array, and one raced a plain promise.
   One took it for damage that a cut-off leader's entries were [set aside](../docs/operating/runbook.md#what-is-set-aside) after an override. The judge found nothing lost there.

Two of those mistakes are easy for a user to make too. In plain JavaScript, `serve(a, b, c)` serves only `a`, and says nothing. And the log says "an override has given up some of its work" even when no acknowledged work was lost.

## The verdicts

*Held* means that these runs did not break it, and no more. The numbers are those of the [sixth](promise-check-6.md#the-verdicts) and seventh checks. [The known issues](../docs/known-issues.md) were not run again.

| promises | verdict |
|---|---|
| 1–9, 11, 15, 18, 20–25, 27–33, 35–37, 50, 53, 60, 62, 64, 68, 69, 71–76, 79–83, 90, 115–117, 120, 121, 124 | Held. 7 only as far as it shows outside, and 31 not for seven days. 81 and 83 now with idempotent calls in the runs, though a kill's list was judged only for charges. |
| 10, 98 | **Broken** by failure 1, on the operator's routes only. |
| 16, 17 | **Broken** on a starved host, in failures 3 and 4. Held elsewhere. |
| 26, 122 | **Broken** by failure 2. Apart from that scenario, the worst run left 0.75%. |
| 41, 42, 109 | Held, with three replicas. The known delay of a suspension after a change of leader was not provoked. |
| 14, 67, 127 | Held in part. Leaders returned to the leader zone within 12 s, evenly and with no rollback. A fourth zone was not tried. |
| 77 | No timer was early or fired twice. Lateness was not judged. |
| 105 | Held for Skylark's stored folder. The released program itself was not run. |
| 107, 118 | Held in Python and TypeScript, without `retry`. |
| 108, 123 | Held, but for failure 1. Workers' tokens were not checked. |
| 125 | Held for a step and a workflow that end their worker, in both SDKs: four deaths, and only that run paused. Hangs and builds that do not fit were not tried. |

**Not checked:** every other number; faults in a cluster that was keeping up with 30,000 a second; stores large enough for cold reads; a worker that is cut off by the network; and sleeps as long as the retention.
