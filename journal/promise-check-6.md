# The promises, checked a sixth time

Someone who wrote none of the code checked three builds: **bfcd5112**, which first had the suspension of a voter; **2b99ce61**; and, briefly and in the `ci` profile, **c8848df9** with the mend below.
Every node was a process of its own. What clients sent and got back was recorded and judged. The numbers are those of [the fifth check](promise-check-5.md#the-verdicts), and the verdicts say nothing about a later commit.

**No run within the guarantees lost confirmed data, gave a wrong answer, or charged twice.** One bug was found, a wait, and is mended.

## What was run

All of it shared seven cores of a host whose load was between 20 and 600, so it says nothing about speed.

- **31 scenarios of `tools/independent`,** at their own rates, with 1.2 million checkouts: 15 on the first build and 16 on the second. All passed.
- **43 storms** of `skylark`, `transfers` and `pipeline`, at up to 200 a second: 29 on the first build, 10 on the second and 4 on the third. The first 39 had about 900 faults and changes, and 400,000 runs. Their scripts are not in this repository.

| storm (on the first two builds, and on the third) | what it does |
|---|---|
| pairs (6) | One machine is killed, paused, cut off or mute for 10 s, or for just over 5 s. One or both of the others restart, one with an old or empty disk. Old disks date from before and during suspensions. The first then returns, among more restarts. |
| pairs with an override (3) | One is suspended, a second dies or is cut off, the first returns, and `override --all` is run. The second returns, sound or empty, among restarts. |
| unmounted (2), stray `init` (3) | All machines, or all but one, boot without their folders and later get them back. `init` is run while the one is out of reach or back. Or `init` is run 335 times among faults and growth. |
| upgrade (8, and 2) | `6f4629af` works among faults, and is killed in the middle of a split or a drain. The new build is killed three times as it opens the folders, and then goes on among faults and splits. The old build's backup is restored. |
| new services (4, and 1) | Two services join among faults, and are split three times. Their workflow takes signals, continues after every two, and keeps them in a nested row. 30,000 signals were sent. |
| kills, in 3 of the storms, and 1 | Checkouts are killed at every stage. Each of 6,361 endings was compared with the gateway's log and the nine services' books. |
| restores | After most backups. In later storms every checkout is then sent again through power cuts, one in ten with another card: 32,000 in all. One restore was on three machines, with `init` cut short by kills. |
| the older storms (11) | Random faults, overrides, planned changes and rolling restarts, now with faults of up to 8 s. |

`transfers` was built with the two extra services, which a file switches on.

## Every run that failed

1. **An emptied machine did not start after a service had joined** (promises 15 and 61), if its cluster file was the old one and no other machine answered at that moment. `up` exited, and asked for the service's number of shards.
   After a power cut the shards then waited for it. The supplied systemd unit would have tried again. `up` now waits for the layout, and says what the file lacks in case the cluster is new.
   `a_service_joins_under_load_…` starts that machine first; it used to wait for the others.
2. **A backup failed with no fault,** when a leader handed over to its preferred node some seconds after a `decommission`. The guide allows that, and the command said to try again.
3. **Five runs failed by the judge's mistake,** and by no other rule. In three, a `killing` run refused a signal or a cancellation with 422. In one, a run that waited for its new service's build refused signals with 422, which the
   script took for delivered. In one, a scan listed checkouts that were killed after their last step, as their endings said. The judge was corrected, and later storms of the same loads passed.
   A 422 for a pause that ends by itself is as released, but a client that retries only a 503 gives such a signal up.

The storm that puts back every disk failed, as it must.

## The verdicts

*Held* means that these runs did not break it, and no more. [The known issues](../docs/known-issues.md) were not run again, and still break the promises that they name.

| promises | verdict |
|---|---|
| 1–11, 17, 18, 20–25, 28–35, 37, 38, 40, 43–48, 50, 51, 53, 59–66, 68, 69, 71–76, 80, 82, 83, 90, 91, 93, 98 | Held. 7 only as far as it shows outside, 31 not for seven days, and 63 only by Skylark's records. |
| 13, 14, 19, 27, 54, 67, 77 | Held in part: no zones, no timer judged for lateness, and stops only in rolling restarts, `rules` and single storms. |
| 15, 61 | **Broken** by failure 1, and mended. |
| 16, 42 | Held with one machine away, and for a power cut with the voters back. A second restart within 5 s is a known issue. Five replicas are not built. |
| 26 | Held. The worst storm left 0.7% unresolved. |
| 41: with one replica down for ten seconds, a second can restart. | Held in 32 restarts of one or both of a pair, also with an old or empty disk, and in `repairs`. |
| 56: only `init` begins a cluster. | Held. One case was not tried, and was found and mended meanwhile: [an `init` that is still waiting](init.md) when every folder is replaced. |
| 81: a kill says of each step whether it happened, and no call follows its end. | Held, for handlers and at-most-once calls. Idempotent calls and paused runs were not tried. |
| 105: released folders and backups open, and their runs go on. | Held. |
| 106: no answer depends on the number of shards. | Held through splits of the examples. No step used another key's row. |

The documents now also promise these:

| | promise | verdict |
|--:|---|---|
| 113 | A service can join a serving cluster. A run that needs it pauses until the new build is there, and goes on by itself. | held |
| 114 | A machine with an empty folder fetches the layout, whether its file is older or newer. | **broken** by failure 1, and mended |
| 115 | A signal is taken once and in order through `continue_as`. Its id stays used, and another value gets 409. | held |
| 116 | After a restore, an unlisted call is made, a listed one with other terms confirms nothing, and a charged run does not fail cleanly. | held |
| 117 | An override ends the stall of a pair that has lost one, and loses nothing with sound disks. | held |
| 118 | The loser of a race is undone, and `retry` repeats no step that succeeded. | not checked |
| 119 | An ending lists unread signals, and a timeline the steps that it lacks. | not checked |

**Not checked:** 12, 39, 49, 52, 55, 57, 58, 70, 78, 79, 84–89, 92, 94–97, 99–104 and 107; any rate above 1,000 a second; and a power cut that loses the page cache, since the data was in memory and a kill loses only the delayed flush.
**Not built yet:** 36, and 108–112.
