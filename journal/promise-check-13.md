# The promises, checked a thirteenth time

A model that wrote none of the code checked the release build of **b1f67a2d** on real processes. That build has the admission gate, the short cut for starts and the quicker handback of leaders.
What clients and the gateway sent and got back was recorded and judged. Fifteen runs were then made on [**acf7eaee**](#the-later-build). **No other commit was checked.**

**No run lost confirmed data, gave a wrong answer or charged twice.** On b1f67a2d, four of 25 runs failed on throughput or waiting time, and are [listed below](#every-run-that-failed).
**In a heavy overload that build keeps less of its highest rate than the check demands.** All runs on acf7eaee passed, but none was an overload.

## The promises and their verdicts

The figures are of b1f67a2d, without the two later runs of failure 4. *Held* means that these runs did not break it, and no more. The numbers are those of [the guarantees](../docs/concepts/guarantees.md#the-promises).

| promise | how it was checked | verdict |
|---|---|---|
| 1, 4, 7: nothing shown is undone, lost or revived | Every checkout was read again after the last fault, also after overloads. | Held. |
| 2: an acknowledged checkout ends, and is charged at most once | The gateway removes no duplicates, and logs each call. | Held. |
| 3: held seats equal booked seats, and no orphan stays | All nine books, all stock and all spent points, after each run. Five runs were mostly sell-outs. | Held. |
| 5: nothing is released early | 66,000 checkouts began on a shard that had no quorum. | Held. |
| 6: exact rollback | Four crashes with flushes of 300 ms. 196 checkouts were rightly rolled back, and none of 785 bystanders in flight. | Held. |
| 8: a fault, or one old or empty disk, costs only time | All runs. Every shard must catch up within 60 s. | Held, but see failure 1. |
| Node faults leave at most 1% unresolved | At most 0.16% in any run, apart from failure 2's 0.45%. | Held. |
| A history never changes, and has its run's input and outcome | 8,400 were read. 7,500 later reads followed kills, rebuilds and upgrades. | Held. |
| An order means the same however it is written | Ids of 64 characters, a traveler named as its checkout, escapes, Unicode in unknown fields, prices up to 8 × 10¹⁷ and points up to 2⁶³ − 1. Bodies of 4,095 to 4,097 bytes, and of 64 KiB. | Held. |
| **New:** a start may take the short cut, and is answered as any other | Over HTTP/2, and by a handwritten client of HTTP/1.1. That got 830,000 answers behind another in a pipeline, 54,000 after a half-close, and about 41,000 each for chunks, gzip and `Expect`. | Held. |
| A wrong token or a malformed order changes nothing | 97,000 such requests, among good ones on the same connections. None got past a 400, a 401 or a 503, or reached the books. | Held. |
| **New:** a sick ingress sends its clients elsewhere | 41,000 refusals had `Tidewater-Elsewhere`. All had the contract's form. | Held. |
| **New:** an overload ends by itself | Two sieges at 1.5 times the highest rate. One met the kill of a machine, and one the kill of all. Their backlogs went in 6 and 12 s. | Held there, but see failures 1, 2 and 4. |
| More load never gets much less done | `overload-alone`, three times. | **Broken in two:** failures 3 and 4. |
| **New:** a repeated start is not refused for lack of room | 695 repeats in a flood. 665 got 200, 30 got no answer in 10 s, and none got 503. | Held. |
| **New:** leaders go back about 2 s after their node returns | In `odd-sale-handbacks` the first came back after 1.4 to 1.5 s, five times. Each time a second fault struck at that moment. | Held, but see failure 2. |
| **New:** `POST /v1/waits` has one true line for each id | 2,305 lines in a storm. No ended run was `running`, and 840 that had turned `ready` were read at once. Streams that broke off, as when a node died, were not judged. | Held. |
| A worker's orderly stop fails nothing | Rust, Python and TypeScript workers were replaced with charges open. One storm had only planned stops. | Held. |
| The data of 499d1cdc opens after a crash, with its runs | Two clusters of that release were killed under load and started on the new build, one of them with workers. One record spans both lives. | Held. |

## The runs

Three ran at a time on six cores of a busy host, with the data in memory (tmpfs). An overloaded cluster had one further core, and its clients three. The runs say nothing about speed.
The 22 with a record have **6.8 million requests, 1.2 million confirmed checkouts and 207 faults,** counting surges and planned changes as faults.

| runs | what they add |
|---|---|
| `odd-sale`, `odd-sale-handbacks`, `odd-sale-six`, `odd-rebuilds` (twice), `odd-workers`, `slow-syncs`, `upgrade-odd-sale`, `upgrade-workers` | New in [`tools/independent`](../tools/independent/scenarios.go). Second faults in a handback or a rebuild, kills of all nodes behind syncs of 100 ms, and the odd clients. |
| `rules`, `exact-rollback-six`, `planned-six`, `backup`, `overload-faults`, `overload-alone` | As they were in `tools/independent`. |
| three more with the odd clients | Mixed workers; frozen and cut-off ingresses; and an overload with faults. These, the control and the check of waits are not in this repository. |
| five of `tools/cases/record/storm.py` | Seeds 1301 to 1305. Four have Python workers, and one of those splits and drains. |

## The judge can fail

A control run put the whole cluster's folder back by three seconds, which no promise covers. The judge reported 2,096 things undone, 86 checkouts that never ended, 175 second charges and 12,670 errors in the books. The new rule about histories fired too.

## Every run that failed

1. **In `odd-rebuilds`, 171 checkouts outlasted a machine's 42 s away.** The rate was 1,500 a second. During a rebuild, throughput fell to about 20 a second for 6 s, and leaders changed with no fault. Refusals then went on for a minute. No other rule was broken.
   For a time even the 503s took 3 to 5 s, so the nodes look starved: two other clusters shared their cores. **The cause is not proved,** and the gate's pause between reads is not ruled out.
   To compare, the scenario then ran once on this build and once on one from before these changes, each on two cores of its own. Both passed, with 23,000 and 21,000 requests refused or unanswered, against 270,000.
2. **An overload with the odd clients broke four rules, and its clients were at fault too.** They opened a connection for each pipeline, until their process had no files left and its gateway could accept nothing. They sent 76% of the flood, and other programs had 15% of the cluster's core.
   Goodput was 23%, and the backlogs took 9 and 37 s where 6 and 16 were allowed. Three requests had no answer in 30 s, a restarted node was not seen to lead within 20 s, and 2,354 payments were closed.
   The books were right. The client now keeps to 2,000 pipelines. The run does not show how much of this the cluster would have done by itself.
3. **In `overload-alone`, goodput was 77% at 1.5 times the highest rate, where 85% is demanded.** No other program had a tenth of the cluster's core. **The cause is not known.**
   The flood passed, with 72%. The siege had 36% where 70% is demanded, but other programs filled the rest of the host just as it began.
4. **`overload-alone` then ran twice beside b50c0255, the build before these changes. The new build failed once more, and the old one passed both times.** The two swapped cores for the second pair.
   The new build answered more checkouts in every surge, at about twice the offered load. But it kept a smaller share of its highest rate, and those it admitted waited about twice as long. The books were right.
   The virtual machine lost processor time in bursts. That lowered the highest rates in the first pair, so those passes prove less. **The cause is not known.**

   | build | highest rate | goodput in the overload, flood and siege | p99 of the admitted | verdict |
   |---|--:|---|---|---|
   | demanded | | 85, 70 and 70% | | |
   | b50c0255 | 2,360 | 115, 104 and 124% | 0.5 to 0.9 s | passed |
   | b1f67a2d | 4,178 | 115, 84 and 110% | 1.4 to 1.7 s | passed |
   | b50c0255 | 2,879 | 113, 92 and 96% | 0.8 to 0.9 s | passed |
   | b1f67a2d | 6,047 | 88, **57** and **58%** | 1.7 to 2.6 s | **failed;** the siege's backlog also took 27 s, where 21 were allowed |

Four rehearsals ran on the earlier build: three passed, and the control failed as it should. `overload-room` was left out, since the host had filled.

## The later build

On **acf7eaee**, all 15 runs passed, each at its first try. Each had three or four cores, which simulations of low priority shared. They have 1.5 million requests, 335,000 confirmed checkouts and 128 faults.

They were the eight new scenarios, the one with sick ingresses, `rules`, `exact-rollback-six`, `planned-six`, `short-five`, and storms with seeds 1306 and 1307.
194 checkouts were rightly rolled back, and none of 848 bystanders. The control failed as it should, with 2,176 things undone and 180 second charges.

## Not reached

- A large second merge, and so its postponement. No store grew that far.
- Real disks: lost page caches, and hung or full disks. The runs do not show how many WAL segments went in one batch.
- A worker's stop that waits over 30 s for a call, and the SDKs' own clients.
- Overloads on acf7eaee.
- Faults with TLS, more than seven machines, and malformed HTTP/2 frames.
- Which requests took the short cut. A client cannot see that.
