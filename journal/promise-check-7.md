# The promises, checked a seventh time

Someone who wrote none of the code checked two commits, each in the `ci` and release profiles: **448e9e27**, which has workers, the new WAL writer, the new tables and the eviction of sleeping runs; and **524e4297**, which adds zones.
Every node and worker was a process of its own. What clients sent and got back was recorded and judged. The numbers are those of [the sixth check](promise-check-6.md#the-verdicts), and the verdicts say nothing about a later commit.

**No run lost confirmed data, gave a wrong answer, or charged twice.** One bug was found, a stall, and is open. One run left too many payments unresolved.

## What was run

All of it shared four to eight cores of a host whose load was between 50 and 650, at up to 300 requests a second. So it says nothing about speed.

- **22 runs of `tools/independent`,** with 288,000 checkouts: 18 on the first commit and 4 on the second. Eleven had `--workers rust`, and seven `mixed`. Six were on a real disk.
  The new `workers-` scenarios kill, pause and replace workers, also during splits, and then restore a backup.
- **31 storms,** with about 600 faults and changes and 126,000 runs: 22 on the first commit and 9 on the second. Their scripts are not in this repository. A storm may be in several rows.

| storms | what they do |
|---|---|
| sleepers (13) | Runs wait 0.24 to 9 s, often just about the time of eviction, for timers, signals, races and children, and use `continue_as`. Another service tallies each of 89,000 wakings. The code is linked, in a Rust worker, or in Python. |
| workers (15) | `skylark`, `transfers`, `pipeline` and the sleepers run in workers. Most of these storms kill, pause or replace workers beside the nodes' faults. |
| power cuts (7) | Each machine has its own ext4 on a loop device, which is shut down without a flush at each kill. So 231 page caches were lost, with io_uring and with threads, also around splits. No device's own cache was lost. |
| restores (12) | A backup is restored, and the runs go on. At least 1,296 sleepers were under way in those backups. |
| kills (2) | 608 checkouts in workers are killed. Each ending is compared with the gateway's log and the books. |
| zones (7) | One zone of three is killed, paused or cut off for 10 s, and two other machines reboot in turn, some with an empty disk. Or a cluster with zones meets random faults and changes. |
| upgrade (1) | c8848df9 writes the old WAL and tables, and is killed in a split. The new build opens them among kills. |

## Every run that failed

1. **Shards stalled after one more reboot, with a zone away for 10 s** (promises 41 and 109), in both such storms that had a leader zone, and in a third that was written to show it.
   [A change of leader begins the wait for a suspension again.](bugs/handover-delays-suspension.md) They went on when the zone returned, with nothing lost.
2. **`short` with `--workers mixed` left 1.03% unresolved** (promise 26): 217 of 20,989. Of those, 205 followed two kills of most or all nodes. Its twenty workers shared four cores with three other clusters,
   which probably kept calls waiting for longer, but that was not shown. On a quieter host the same scenario left 0.08% with linked code, and 0.05% with Rust workers.
3. **Ten paused workers, in Python and TypeScript, were found dead** in the first `workers-mixed`. They logged nothing, and the record suggests that they died 8 s into the pause. A stopped process cannot end itself,
   so something else on the host probably killed them. That was not proved. No answer was wrong. The check now logs how each process ends, and one more run with that passed.
4. **Five storms of sleepers failed by the script's mistakes** in calling `GET /v1/runs`, and by no other rule.

## The verdicts

*Held* means that these runs did not break it, and no more. [The known issues](../docs/known-issues.md) were not run again.

| promises | verdict |
|---|---|
| 1–11, 15–25, 27–35, 37, 47, 50, 51, 59, 60, 62–64, 66, 68, 69, 71–76, 79–83, 90, 115 | Held. 7 only as far as it shows outside, 31 not for seven days, and 81 and 83 without idempotent calls. |
| 13, 14, 42, 43, 56, 67 | Held in part. The spread of leaders within a leader zone was not judged, and five replicas are not built. |
| 26 | **Broken** once, in failure 2. |
| 36, 108: workers lose nothing, and repeat no call. | Held. Their tokens were not checked. |
| 41, 109: one more restart, with a replica or a zone away. | **Broken** by failure 1. With only the zone away, everything ended. |
| 77 | No timer was early or fired twice. With no fault, the median from a 30 s timer to the reply, after an undo, was 36 ms. |

The documents now also promise these:

| | promise | verdict |
|--:|---|---|
| 120 | Replacing workers with SIGTERM fails and rolls back nothing. | held, with one build |
| 121 | A paused worker's calls wait, and after 10 s it counts as killed. Without any worker, steps wait. | held |
| 122 | Skylark's answers follow the same rules with workers as without. | held, but for failure 2 |
| 123 | A worker's manifest adds its services. The catalog survives empty disks, splits and a restore. | held |
| 124 | An evicted run keeps its timers, signals, used signal ids and children through failovers, splits and a restore. | held |
| 125 | Code that hangs or kills its worker pauses only its own run. A build that does not fit is passed over. | not checked |
| 126 | A service moves between nodes and workers with its rows. | not checked |
| 127 | Leaders return to the leader zone with no rollback. A fourth zone takes a lost one's replicas. | not checked |

**Not checked:** every other number, among them 105 with the released build itself; any rate above 300 a second, and so faults at 30,000; stores large enough for cold reads or many merges; TLS;
TypeScript workflows; a worker that is cut off by the network; and sleeps as long as the retention.
