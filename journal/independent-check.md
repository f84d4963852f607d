# The independent check

[`checks/independent`](../tools/independent) was written from the documents, `--help` and a running cluster, by someone who
read none of the Rust and used none of Skylark's own drivers. `checks/independent/run` repeats the part on one host.
More such readers extended it as the documents grew, and repeated it after fixes.

## The promises, and how each is judged

| promise | the record must show |
|---|---|
| 1, 4, 7. Nothing seen outside is undone or revived | Every sight of an outcome is identical. Once shown, a checkout is never unknown; once ended, never running. Of two rival bodies, one always gets 409. Each gateway call belongs to a checkout that ended at step 8 or 9, with that card, amount, seats and decision. |
| 1, 5. Nothing leaves early | No acknowledgement or charge comes within one flush of the first request, and no outcome within one flush of the charge. A checkout begun while one of its shards has no quorum gets no further outside than that shard until it has one. |
| 2. Acknowledged checkouts end, with at most one charge | All have ended a minute after the load and the faults, those whose client left too. Charges that the gateway failed or dropped count. |
| 3. No effect of rolled-back work survives | All nine listings equal what the outcomes imply, line for line. Held seats, rooms, cars and spent points equal live bookings. No seat is sold twice. |
| 6. Only dependent work is rolled back | A checkout that shares only ample stock has `rollbacks` > 0 only if one of its own shards changed leader meanwhile. In `exact-rollback`, one crash meets still leaders and a 300 ms flush: only a checkout that was in flight, with unsaved work on a shard that died, may be rolled back. Both are bounds: exactness cannot be seen from outside. |
| 8. Faults cost time, never an answer | All of these rules, under every fault. Each refusal was possible at some instant, each price was in force, booking codes are unique, and `shards` follows the keys. A wiped machine and one that fell behind do not serve as a majority. |
| Reads are durable and fresh | Each read of stock, price or points lies between what was confirmed before it and what was begun by its end. |
| One machine or the coordinator may be away | Checkouts from the fault's first second end while it lasts, no request hangs for 30 s, and `/v1/cluster` answers. |
| `caught_up` | False from 1 s after a replica's death, or after a commit that a paused or cut-off replica missed, and true everywhere within 60 s of each mend, under load. |
| `payment_unresolved` | Node faults cause it for at most 1% of a run. |
| Former members' disks do not count | {A, B, C} becomes {A, D, E}. The first three come back alone, A with an old disk, and nothing gets past that shard, with the coordinator up or dead. |
| Splits and a coordinator that has moved change no answer | All of these rules. After a split, a key's shard may change only along its line of descent. |
| Planned changes lose no work | No checkout that meets a SIGTERM, rebalance, drain, undrain, rolling restart or split is rolled back or unresolved, and each command succeeds. The three `-after-crashes` make each change as soon as the cluster has caught up after a crash, a bad disk or a pause. |
| An unwell machine costs only time | All of these rules, and those for a machine that is away. What it costs the other ingresses' clients is printed, and not judged. |
| Durable means synced on two machines | While no sync ends on two of a shard's machines, nothing gets past that shard. |
| Awaited steps, and stock that sells out, change no answer | All of these rules, with `--await-steps`, and with 70% of the orders after stock that covers half of them. |
| Leaders at rest are spread evenly | Within a minute of the start and of the last mend, machines differ by at most one leader and a tenth of a share. Each shard is on three machines. |
| How long things stall | Every shard serves within 0.3 s of a leader's death, and 3.5 s of a pause, a cut or a full disk. A request that needs a stopped shard is answered in 7.5 s, and one to a machine that has been cut off for 2.5 s in 1.2 s. |
| A stopped shard spares the others | `peak-outage` sends a dead shard 100,000 checkouts in 25 s. No confirmed checkout that does without it is refused, or takes over 5 s. There must be 500 such, and 500 others refused at once. |
| So does an overloaded one | `peak-bottleneck` lets a leader run a fortieth of the time, and sends it 10,000 a second. After 2 s, the same rule holds for 15 s. |
| No customer loses anything unless something dies | A machine is frozen, cut off, mute, deaf or slow, or its disk or links are, for up to 2.9 s. No payment is closed. Nor is one by load alone, or a bad link. |
| A cluster with room refuses nobody | No 503 and no wait of 2 s, at 80% of the highest rate for 15 s, or in a burst of three times that rate for 0.25 s. |
| Busy is not unwell | With load alone, no shard's incarnation rises and nothing is rolled back. |
| More load never gets less done | Outcomes that reach a client are 85% of the highest rate at 1.5 times that rate, and 70% at three times, or at 1.5 times with clients that retry. The wait of those let in is printed, and not judged. |
| It recovers by itself | After a surge, also one with a kill, a freeze or a restart of everything, the backlog goes at 70% of the highest rate less the ordinary load, with 6 s of slack. From 2 s later nobody is refused. |
| One bad link is gone round | From 2 s into a cut, a one-way cut or 30% loss between two machines, until 2 s after the mend, no request at any ingress is refused or takes a second. |
| One replica down and a second rebooted | Nothing gets past that shard until the first returns, empty, or until an override. With sound disks the override loses nothing. |
| A coordinator that has moved is found | With its founders decommissioned and off, and no request sent, every shard has caught up 15 s after a restart. |
| A gateway that refuses connections | Twelve seconds of it leave no charge unresolved. |
| Backup and restore | The backup rolls nothing back. After a restore, all that was answered before it still holds, every checkout is sent again, none is charged twice, and the books match. Only those that called outside since may differ from their charge. |
| Files and commands | Modes 600 and 700; no secret or token in a log or on a command line; exit codes 0, 2 and 4; a link without a handshake is closed; `cluster.json` goes when `up` does; settings and TLS may change on resuming. |
| Conduct | No node exits unasked. Errors are problem+json; the only 5xx is 503 with `Retry-After`. |
| Rules without faults | 278 cases of validation, limits, statuses, both tokens, repeats and amounts, over both protocols; 1,000 streams on a connection; `up` restarts a node and rewrites its pid, stops all on SIGTERM, and resumes. |

The judge's test doctors an honest record in over 60 ways, and each breaks the rule that it should.

**Promised in the documents, and not checked here:** the 15 ms target and the other measured figures; seven days of retention;
an override with a bad disk; a backup that meets a failover, and a restore on several machines; the 1,024 calls in doubt; timers, signals,
children and patches, which Skylark does not use; what the console, metrics, traces and recovery reports say; the bound on a
node's links; the other limits on connections and time in `security.md`; the exact limits of 25,000 and 50,000 waiting, the one a second that is still
let in, and refusals while a backlog drains. The two promises about sparing other shards are checked on one host only.

## Faults

Under load, with `--no-restart`: killing a leader, a whole shard, two shards in overlap, a machine, the coordinator and
everything; pausing payment and checkout leaders past their replacement, and a leader's followers; cutting a machine off
both ways and one way, with clients and the gateway still reaching it; empty, old and corrupt disks on one machine, the
first two also with everything killed or with the only other witness dead; a gateway that is slow, fails and hangs up.
Later additions: former members; crashes, pauses and cuts with `--direct-links 4`; crashes and a cut just after `grow`; and a
restart with the coordinator's founders switched off. Then: most of the above with `--trunks` and `--write-budget`, on ten nodes or more a
machine and once with TLS; a paused machine; a full disk; overrides; a new machine; and a restore. Then a flood at a dead shard, and at a slowed one.

With one node on each machine, the scenarios for relays and the write budget went, and those for trunks kept their other faults.
Killing a shard now kills every shard on its three machines. So five scenarios also run as `-dedicated`, with `--nodes`, where one shard
can still be harmed alone. Those named `-large` have 400 shards on 12 machines.

Gray faults are made from outside, and each must show that it took hold:

| fault | how | why not otherwise |
|---|---|---|
| A node runs a fifth of the time | SIGSTOP for 40 ms in every 50 | |
| 5% or 30% loss; a machine that is mute or deaf; one link cut one way | `nft`, with counters | |
| Packets leave 100 ms late | A route into a TUN device, from which the check hands them back | The test host's kernel has no netem. |
| A sync takes 500 ms, or never ends | `strace --inject`, attached to the running node | A throttled device needs the real root, and FUSE a library. The price is that other system calls slow down too. |

## Can the check fail?

- **`founders` could not.** It passed on `d8c5571`, the commit before the fix that it is for. The load's requests seem to carry word of the
  coordinator, which had moved to the ingresses. It now restarts the cluster once more with no client about. On `d8c5571` the other
  services' shards then have no leader 15 s later, nor after another minute under load. With the fix it passes.
- **The rule that at most one machine refuses everything could not, on one host.** It told machines apart by the ingress's address, and
  there they all have 127.0.0.1. The harness now finds the process behind each port.
- `budget` and `budget-trunks` fail [with no budget, and with one half as large again](test-changes.md#the-independent-checks-rule-for-write_budget).
- `stalls` fails on a build without the [early refusal](cut-off.md): 2,648 requests were over the limit, most at 5.1 s.
- `peak-outage` and `peak-bottleneck` fail on the build before admission went by shard: 759 of 1,936 and 367 of 970 other checkouts were refused or kept.
  `peak-bottleneck` was tuned on that build only.
- **Four weak spots were closed.** A rollback before the first view of the cluster, or after the last, was always excused. The rule on stalls passed if there was no view.
  Nothing showed that a node had met its corrupt or full disk; now it must log that. A scenario that named a role with no shard hung; now it fails.

## Overload, suspicion and one bad link

These rules were written from the promises, before the mends. So that no large host is needed, an `overload-` scenario keeps its cluster to
one core, where it takes 2,500 to 4,300 checkouts a second. It finds that rate afresh each time, since it differs by build and by host.

At `2ff69d7`, each was run once, on a shared host at loads of 30 to 140. Others had a part of the clusters' cores, so the figures for overload
show that the rules can fail, and are no measure of that build.

| scenario | what failed |
|---|---|
| `suspicion`, `suspicion-six` | In each, 7 of the 12 faults closed payments. A freeze of half a second was enough. |
| `bad-link`, `bad-link-six`, `bad-link-lossy` | On six machines every fault gave a p99 of 4.4 to 5.1 s. |
| `overload-room` | 18 to 26% of the requests were refused in and after each burst, and 91% at 80% of the highest rate. |
| `overload-alone` | Goodput was 102% at 1.5 times, 8% at three times and 26% with retries. The flood also cost rollbacks and 15 payments. |
| `overload-six` | Goodput was 26% in the flood, and a backlog took 38 s where 23 were allowed. |
| `overload-faults` | Backlogs took 68 and 52 s where 22 were allowed, and the search for the limit moved 7 leaders. |

In those runs the highest rate was the last step's offered rate. A step may build up half a second of queue, so that could be a quarter more than
the cluster can do, and no build could then meet 85% of it. It is now the rate of answers within a step.

With that, all four failed again at `e8a47bf`, with no election, rollback or closed payment from load alone. Others had 12 to 32% of the core in the surges of two of them.
In `overload-six`, which was not disturbed so in its flood, goodput was 22%. After its siege the cluster took 162 s to recover, and 373 clients never got in.
All nine have [since passed](#the-newest-check). `short` has none of their faults.

## The newest check

At `7414cd7`, by a reader who wrote none of the code. All 54 scenarios and `rules` ran once, unchanged, on one host of 32 cores, and none was run again.
**All 55 passed. No answer, charge or book was wrong.** No scenario reported a noisy host.

| faults and surges | checkouts | requests | charges | rolled back | begun without a quorum | unresolved by node faults |
|--:|--:|--:|--:|--:|--:|--:|
| 426 | 6,197,780 | 16,938,844 | 4,919,554 | 3,132 | 282,582 | 2,926 |

- Goodput in `overload-alone` was 139% at 1.5 times, 110% at three times and 135% with retries, and in `overload-six` 99% at three times. The admitted had p99s of 0.7 to 0.9 s.
  **The 139% shows that the search again found too low a rate,** 2,906 a second. Against the 4,040 that it then answered, the surges were about 1.1 and 2.2 times, and the flood's goodput 79%.
- Backlogs after a siege took 2.2 to 12.0 s, at most 57% of what was allowed. `disks` left most unresolved, 0.48%.
- The four peaks that offer 30,000 a second began 29,842 to 29,962 in their median seconds. In `peak-silences` no checkout was judged as begun without a quorum, as before.
- **Not judged, and worse:** in `peak-gray`, a node that ran a fifth of the time got 11,851 of 181,206 checkouts at the other ingresses refused, with a p99 of 2.7 s to the gateway.
  At `7fb038d` it was 2,139 of 150,741, and 318 ms. Each is one run, and the cause was not traced. With 5% loss it was none, and 133 ms.

**On real machines,** the authors ran it at `30031e1`: ten machines with 400 instances, each node kept to one core, and the highest rate taken as 20,000 a second
(they answered 26,000 of 36,000 offered). It had a burst, steady load, an overload, a flood and a siege; a bad link, a one-way cut, a freeze and a slow disk; and a power cut
to one machine and to all, each inside a siege. All five parts passed. Of 3,378,165 checkouts, 55 were rolled back, and the power cuts left 965 unresolved.
Goodput was 103 to 114%. The last backlog took 23.3 s, of 23.9 allowed.

At `7414cd7` they ran it again, on other hosts, with the highest rate taken as 18,000 (22,500 were answered of 36,000). All five parts passed. Of 3,039,166 checkouts, 151 were rolled back
and 597 left unresolved. Goodput was 106 to 124%. Both rates are four fifths of what an overloaded cluster answered, which flatters the goodput by a quarter.

The two checks before had no wrong answer either:

- **At `7fb038d`, 50 passed and 5 failed.** `peak-bottleneck` and `peak-outage` refused or kept 791 of 987 and 87 of 1,988 other checkouts, and [were mended](admission.md#which-shard-is-it).
  In `overload-alone` and `overload-faults` a busy node lost its shards, and in `overload-six` a backlog took 23.3 s of 22.8. The authors' run on ten machines passed, with too low a highest rate to say much about overload.
- **At `03d01aa`, run by the authors, 52 passed and 3 failed.** `bad-link-six` refused or kept 2,224 requests, which led to [a window with no queue](admission.md#a-window-with-no-queue).
  In `overload-alone` and `overload-six` leaders changed, and goodput at three times was 52% and 33%. The latter's backlog took 23.8 s of 23.4.

[The gaps below](#what-no-scenario-checks) remain. So do these:

| promised | not checked |
|---|---|
| No customer loses anything unless something dies | Silences between 2.9 s and the 4 s that the guarantees allow, and any of those faults at a peak rate. |
| A cluster with room refuses nobody | A cold start, distance or jitter on every link, and 80% of the highest rate on more than one core. |
| It recovers whatever its clients do | Clients that retry at once: the crowd waits 1 to 2 s. A long run of random faults at a peak rate. |
| Nobody is refused for a short stall, or a shard that is slow but keeps up | Either of them, or every disk turning slow at once. Only bursts, steady load and bad links are judged for this. |
| Copies are paid for | The number of messages that are sent again. Only its effect on goodput shows. |
| A replica that turns up with lost work stops, and keeps it | All of it: no scenario makes one diverge. |
| `Retry-After` | Its value. The clients demand the header, and ignore what it says. |
| The contract's flags | `--workers`, and the effect of `--flush-depth`. |

## Before the new admission

At `61fa1f5`, by a reader who wrote none of the code. `checks/independent/run` ran once, whole and unchanged, and nothing was left out or run again.
It had one host of 32 cores, shared with `.ci/run` and other work, at loads of 20 to 220. **Of the 45 scenarios and `rules`, 45 passed and `founders` failed.
No answer, charge or book was wrong.**

| faults | checkouts | requests | charges | rolled back | begun without a quorum | unresolved by node faults |
|--:|--:|--:|--:|--:|--:|--:|
| 373 | 4,854,581 | 14,132,130 | 3,991,710 | 9,839 | 257,071 | 4,268 |

- **`founders` ended with uneven leaders:** 6, 3 and 2 on its three machines, a minute after its last fault. That is [finding 10](#found), since mended. Its other rules held.
- The scenarios that showed findings 7 to 9 all passed. `slow-flush` left most unresolved, 0.28%.
- **The four peaks that offer 30,000 a second did not reach it.** They began 19,444 to 25,306 in their median seconds. In `peak-silences` no checkout was judged
  as begun without a quorum, so it did not try the rule that nothing leaves early while the only witness is dead.
- Not judged: in `peak-gray`, 5% loss at one machine got 24,575 of 79,369 checkouts at the other ingresses refused, with a p99 of 2.4 s to the gateway.
  At 1,000 a second, one link cut one way gave p99s of 5.6 s on six machines and 2.4 s on twelve.

**Repeated at `bc49498`,** which mends finding 10, by another such reader: once, whole and unchanged, on the same shared host. Every scenario ran.
**45 passed, `founders` among them, and `exact-rollback-six` failed. No answer, charge or book was wrong.** It broke two rules, and has [since been mended](bugs/failover-into-backlog.md).
It left 1,472 of 85,873 checkouts unresolved, 1.7% against the limit of 1%. And 44 were rolled back that cannot have used a crash's lost work, against promise 6's rule.
Most of the unresolved were begun while three machines were dead for 10 s. Two seconds after those came back, one was judged unwell by its peers, and then stopped leading
`payment/2`, with no fault injected. The five rollbacks that were printed all used that shard. So a second failover into the backlog probably caused both, as in finding 9.
Whether the backlog or the busy host stalled that node is not known. By reading, the mend is not involved: it acts only once a node is drained, or dead for 30 s.

### What no scenario checks

Each of the eight promises has a rule, and promise 6 only a bound. Beside [those listed above](#the-promises-and-how-each-is-judged), a reading of the
harness against [the guarantees](../docs/concepts/guarantees.md) leaves these. Other tests may cover them, but this check does not.

| subject | not checked |
|---|---|
| Unsynced writes | None is ever lost: the data is in memory-backed files, and only processes die. Promises 1 and 4 rest here on the timing rules and on stuck syncs. Shared nodes have not had this check on real machines. |
| Unwell machines | That a slow machine loses its leaders in about half a second, that none moves for one bad link, and what `unwell` and `status` say. A stuck thread. The limit of 128 requests after a freeze. |
| Stalls | The 150 and 350 ms for a silent leader, and the 2 s at worst: the rule allows 3.5 s. |
| Admission | The wait of those let in, memory, and that older clients go first. A cold start, and distance or jitter on every link. Three times the highest rate with clients that retry. |
| `workflows kill` | All of it: that its answer waits for durability, what it lists as in doubt, and that the id stays taken. Nor is `cancel` or `resume` ever run. |
| One damaged table | That the node's other replicas keep their votes. `corruption` harms half of a machine's files at once. |
| Calls in doubt | One flush's worth at a failover, and the window of 128. The only rule is 1% of a whole run, which a long run dilutes. |
| Promises 6 and 7 | Exact rollback for checkouts that share scarce stock or points. A late message from an earlier life comes only by chance, from pauses and cuts: none is held back across a restart on purpose. |
| Clocks | Wrong or jumping ones, last tried on virtual machines before nodes were shared. |

## On shared nodes

On one host of 32 cores, which other builds kept at a load of 60 to 130, so the waits and rates say little. There are 45 scenarios, and `rules`.
**No answer, charge or book was wrong in any run. Three other promises were broken:** [findings 7 to 9](#found).

| build | run | failed |
|---|---|---|
| `a032f60` | all but `peak-large` and `peak-silences` | `stuck-disk`, and the five `-dedicated` |
| `12746cb` | `rules`, the 38 that are no peak, and those two peaks | the same |
| `57c20e3` | `rules`, the 32 that had passed and are no peak, and `peak-crashes` | `awaited-steps` |

At `57c20e3`, `peak-crashes` began 27,781 checkouts in its median second, and left 0.2% of 611,257 unresolved. The peaks before it shared
the host, and those whose counts were read began only 12,000 to 18,000. `short` passes on two cores in 92 s. The whole was run in parts, which add up to about eleven minutes.

What an unwell machine cost the clients of the other ingresses, at `57c20e3` and 1,000 a second, for 8 s or until its first checkouts had ended:

| the machine | p99 to the gateway, 6 machines | refused | 12 machines | refused |
|---|--:|--:|--:|--:|
| runs a fifth of the time | 350 ms | 0 | 275 ms | 0 |
| takes 500 ms for a sync | 105 ms | 0 | 254 ms | 0 |
| sends 100 ms late | 1.0 s | 135 | 520 ms | 0 |
| loses 5% | 740 ms | 0 | 331 ms | 0 |
| loses 30% | 8.7 s | 912 | 3.9 s | 5 |
| is mute | 2.3 s | 187 | 2.0 s | 88 |
| is deaf | 595 ms | 137 | 1.4 s | 75 |
| is not heard by one follower, for 4 s | 5.7 s | 57 | 4.8 s | 14 |

The new rules were shown to fail on doctored records or on the findings, and not on broken builds. None of this was repeated on real machines.

## The last check

This was the last with a node for each service instance. [The newest](#the-newest-check) is above.

At `96ce5d5`, with the harness as it stood. **No promise was broken.** The runs on six machines were also made at `6b95f3e`, before the last fix,
a small one to admission. Each was run once a build, but for the overload run, which was repeated to compare the two.

**On one host**, on 30 cores, with data in memory-backed files. All 29 scenarios passed: these, and `rules`.

| scenario | offered a second | faults | checkouts | requests | charges | rolled back | begun without a quorum | unresolved by node faults |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `crashes` | 1,000 | 19 | 67,707 | 178,651 | 57,888 | 42 | 6,346 | 12 |
| `disks` | 1,000 | 9 | 34,540 | 98,833 | 29,355 | 1 | 8,912 | 18 |
| `corruption` | 500 | 4 | 11,006 | 30,567 | 9,297 | 0 | 730 | 7 |
| `silences` | 1,000 | 11 | 68,741 | 180,334 | 58,766 | 0 | 2,500 | 22 |
| `replacement` | 500 | 6 | 19,034 | 50,447 | 16,117 | 0 | 733 | 3 |
| `slow-flush` | 200 | 7 | 6,464 | 18,422 | 5,489 | 92 | 756 | 48 |
| `no-speculation` | 300 | 4 | 7,470 | 22,177 | 6,390 | 0 | 1,035 | 3 |
| `former-members` | 500 | 12 | 23,186 | 64,977 | 19,708 | 9 | 5,678 | 8 |
| `founders` | 500 | 5 | 6,681 | 23,877 | 5,717 | 0 | 737 | 0 |
| `relays` | 500 | 9 | 24,339 | 65,264 | 20,776 | 0 | 1,940 | 8 |
| `planned` | 500 | 7 | 13,473 | 33,970 | 11,497 | 0 | 0 | 0 |
| `splits` | 500 | 8 | 18,992 | 58,543 | 16,151 | 0 | 1,391 | 8 |
| `trunks` | 1,000 | 18 | 99,148 | 260,637 | 84,931 | 13 | 4,770 | 47 |
| `trunks-disks` | 1,000 | 8 | 36,795 | 101,568 | 31,396 | 2 | 7,434 | 27 |
| `trunks-planned` | 500 | 6 | 16,066 | 40,456 | 13,770 | 0 | 0 | 0 |
| `stalls` | 500 | 6 | 25,318 | 79,151 | 21,549 | 3 | 4,045 | 3 |
| `stalls-budget` | 500 | 2 | 6,189 | 16,993 | 5,247 | 0 | 0 | 2 |
| `repairs` | 500 | 10 | 25,351 | 67,440 | 21,645 | 0 | 4,055 | 14 |
| `new-machine` | 500 | 3 | 9,812 | 26,968 | 8,345 | 0 | 733 | 1 |
| `backup` | 1,000 | 2 | 9,903 | 26,131 | 8,479 | 0 | 0 | 6 |
| `budget` | 1,000 | 1 | 21,651 | 59,720 | 18,479 | 0 | 1,471 | 0 |
| `budget-trunks` | 1,000 | 1 | 21,873 | 58,457 | 18,584 | 0 | 1,474 | 0 |
| `peak-crashes` | 30,000 | 7 | 781,908 | 2,091,699 | 664,843 | 337 | 38,991 | 144 |
| `peak-silences` | 30,000 | 6 | 749,453 | 2,030,662 | 636,651 | 30 | 0 | 593 |
| `peak-backlog` | 6,000 | 4 | 124,311 | 409,864 | 105,612 | 7 | 5,246 | 52 |
| `peak-trunks` | 30,000 | 5 | 867,094 | 2,313,247 | 736,632 | 14 | 15,888 | 1,413 |
| `peak-outage` | 300 | 1 | 108,711 | 287,217 | 32,981 | 2 | 29,414 | 0 |
| `peak-bottleneck` | 300 | 2 | 176,299 | 361,312 | 64,444 | 0 | 0 | 0 |
| all | | 183 | 3,381,515 | 9,057,584 | 2,730,739 | 552 | 144,279 | 2,439 |

- **`peak-bottleneck`, which failed in the check before, passed.** None of 962 checkouts beside the slow shard was refused, and the slowest took 40 ms.
  The fix's author had run this scenario once, on `6b95f3e`, so it was not new to the fix.
- In `peak-outage`, none of 1,947 was refused, and the slowest took 52 ms. The rates of these two leave out the floods.
- The best seconds of the three runs at 30,000 saw 30,652, 28,399 and 27,961 checkouts begin and end. `slow-flush` left most unresolved, 0.74%.

**On six virtual machines** of 8 cores, with TLS, real disks, the 8 ms delay, `flush_depth = 4` and three shards a service. Four more held the clients and
the gateways, and each judged its own quarter. New clients stay away while 80,000 wait.

- **Three domains,** at 30,000 a second. One domain lost power. One machine was off for 33 s, and a second lost power as it came back. All were cut apart, and then
  lost power. One domain was cut off, and then left alone with one that had old disks. A machine was paused while another's clock was an hour ahead. All lost power, and one came back empty.
- **Six domains,** at 30,000, with `trunks`, `write_budget = 1000` and `replace_after_s = 5`. One lost power. One was cut off for 33 s. One was off until it had been replaced; then
  all lost power, and one came back with old disks. Two were cut from four, one was cut off one way, one was paused, and one came back empty.
- **Overload.** The same as far as the end of the long cut, at 50,000, which is more than the cluster can take.

| run | build | checkouts | requests | 503 or no answer | charges | rolled back | begun without a quorum | unresolved by node faults | slowest from the long fault's first second | verdict |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| three domains | `96ce5d5` | 2,824,234 | 10,190,280 | 31% | 2,394,034 | 1,234 | 62,209 | 2,947 | 10.5 s | passed |
| six domains* | `96ce5d5` | 3,841,594 | 11,928,370 | 18% | 3,246,192 | 262 | 0 | 669 | 10.6 s | passed |
| overload | `96ce5d5` | 1,490,722 | 7,611,170 | 50% | 1,260,887 | 37 | 0 | 22 | 24.6 s | passed |
| overload* | `96ce5d5` | 2,061,458 | 8,337,885 | 37% | 1,742,713 | 29 | 0 | 2 | 19.7 s | passed |
| three domains | `6b95f3e` | 2,699,026 | 10,048,305 | 33% | 2,285,918 | 2,574 | 60,419 | 1,237 | 17.9 s | passed |
| six domains | `6b95f3e` | 3,880,622 | 13,620,084 | 27% | 3,276,314 | 86 | 0 | 311 | 11.2 s | passed |
| overload | `6b95f3e` | 2,175,265 | 8,663,259 | 37% | 1,839,382 | 11 | 0 | 66 | 14.6 s | passed |
| overload* | `6b95f3e` | 2,113,648 | 8,822,961 | 39% | 1,787,961 | 16 | 0 | 44 | 17.6 s | passed |

\* Made later, all three on one set of machines.

- **The first overload run on the last build got through 31% fewer checkouts** than at `6b95f3e`, on other machines, and its slowest used 24.6 s of the 32 s allowed.
  **On the same machines the gap was 2.5%,** with `6b95f3e` run first. The last build's run was 5 s shorter, as it caught up sooner, and the clients' median seconds add up to 30,404 begun
  against 30,573. That points to the machines and not the build, on one pair of runs. The last build's slowest was the slower in both pairs.
- In the first two overload runs the machine that was cut off led `checkout/2`, as in [finding 5](#found), and over 75,000 waited throughout the cut. The other five refused 49% to 61% of
  requests meanwhile, and up to 71% after the mend. At `6b95f3e` it was 22% to 46%, and 64%.
- **A cluster near its limit falls far behind after a fault.** At 30,000 a second, the backlog reached the clients' limit in every run, by about the time that everything first lost power, and came back with later faults.
  With three domains at `6b95f3e`, 50,000 were waiting before the first fault. With three at `96ce5d5`, the same stretch, and the 33 s without a machine, had 3,400 to 7,000.
- Every shard had caught up within 15 s of each mend. The slowest were after old disks with three domains (14.7 s), and after the pause with six (14.1 s).

The machines' power loss keeps writes that went around the page cache, as the log's do, so it tests the log's syncs only weakly.
`splits` strikes just after `grow` begins, and nothing outside shows which step of a split it hits.

## The check before

At `b705095`, each run once. **`peak-bottleneck` failed** ([finding 6](#found)). The other 28 scenarios on one host passed. In all there were 183 faults,
3,376,674 checkouts, 9,062,156 requests and 2,699,024 charges, and no wrong answer, charge or book. In `peak-outage` none of 1,938 others was refused, and the slowest took 57 ms.

| on six machines | checkouts | requests | 503 or no answer | charges | rolled back | unresolved by node faults | verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| three domains | 2,502,533 | 9,576,366 | 35% | 2,125,153 | 2,756 | 1,678 | passed |
| six domains | 4,440,335 | 14,162,078 | 21% | 3,751,025 | 314 | 763 | passed |
| overload | 2,205,338 | 8,231,194 | 32% | 1,865,537 | 1,702 | 33 | passed |

- The overload held for the whole cut: 80,000 waited, and 40% to 43% of requests were refused, 62% just after the mend. The machine that was cut off
  led `checkout/2`. Every checkout from the cut's first second ended within 15.7 s.
- With six domains, the cluster had not caught up 15 s after the one-way cut was mended. It had 11 s after the next mend.

## Earlier checks

No answer, charge or book was wrong in any, but for finding 1. The counts are of checkouts.

| build | on one host | on virtual machines |
|---|---|---|
| `985482e` | 26 scenarios passed (178 faults, 3,058,371), run by the change's author. | Six domains (4,660,294) and three (2,926,775) passed. |
| `9293ab6` | 25 passed, and **`former-members` failed** through an error in the harness (178 faults, 3,113,494). | Three domains passed (3,782,930). **Six failed** (2,966,904): finding 5. |
| `e714ac1` | 16 passed (117 faults, 2,031,697). The builds just before passed what was run of them. | At 6,000 a second, three machines passed (710,239), and five (684,602). |
| `411dc4f` | 11 passed (77 faults, 1,867,124). `peak-backlog` left 45 of 126,703 unresolved. | |
| `6b4c599` | 10 passed. **`peak-backlog` failed**, with 12,221 of 127,106 unresolved: finding 2. | |
| `db06b25` | | Three machines of 4 cores, judged without the faults' times, passed at 2,000 a second (329,999). **At 6,000 they failed**, with 16,779 of 563,927 unresolved: finding 2. |

- **At `985482e`** no overload formed in the long cut, so that pass said little about finding 5. Twice six domains had not caught up 15 s after a mend.
  Three domains did worse than at `9293ab6`, for no known reason: 41% of requests were refused or unanswered, against 20%. On one host, in four
  overloaded runs in turn, the change cost no throughput.
- **At `9293ab6`**, `former-members` reported that "more than one machine refused every request". Those were the two whose ingresses it had itself killed.
  [The rule was corrected](test-changes.md#an-ingress-that-the-check-had-killed). The same record then passes, and so did one more run.
  On the machines, catching up after old disks took about 17 s, and once no checkout began for most of that time.
- **At `e714ac1`**, at 30,000 a second, the checkouts from a cut's first second took up to 27 s to end, of the 40 s allowed (32 s in the run before).
  [That has since been mended.](cut-off.md)

## Found

The first three in the first check.

1. **A checkout that had been reported ended read as `running` again**, after all replicas of its `checkout` shard
   were killed. That breaks promise 1. It showed 15 times, in four of six scenarios, at `144fef4`. Fixed by `7a42304`,
   and not seen since.
2. **A crash behind a backlog closes far more than 1% of the checkouts.** It was 3.0% on the virtual
   machines, nearly all from two power losses that met a backlog of about three seconds. `peak-backlog` stages it: the
   gateway answers a second late for four seconds, then everything is killed, and 9.6% of that short run fail as
   `payment_unresolved` though their charges never arrived. It seems that intents are logged while their calls still
   queue. Nobody was charged wrongly. Fixed by `411dc4f`: a shard keeps at most 1,024 calls open, and the rest wait with
   nothing logged. A short run at a high rate could still pass 1% in one failover.
3. **After a power loss, `up` warns that the gateway has changed** when it has not, and gives the old one as an empty
   string: in 10 of 13 restarts in the first run. Its note of the gateway seems not to be synced. Fixed by `411dc4f`, and not
   seen in later power losses.
4. **The documents called `write_budget` the most writes a second, and it is not.** At `ce67ca0`, nodes made up to 1,900 on a budget of 200.
   Replication, an operator's questions and probes are outside it by design, so the documents were corrected, and not the code.
5. **With a machine cut off at peak load, refusals grew until a few checkouts never got through**, on six domains at `9293ab6`. The machine led `checkout/2`.
   Of some 35,700 checkouts begun around the cut, six got only 503s for the whole 33 s, and ended after 36 to 79 s. The other machines refused 1% of requests
   before the cut, 75% at its end and about 90% after it, and the backlog never cleared. Since `985482e`, a full shard admits first the clients that have been trying longest.
   The overload run has now passed on three later builds, once each. That supports the fix, though none of them reached 75% refused, and that run was never tried on `9293ab6`.
6. **One overloaded shard got other checkouts refused**, at `b705095`. `hotel/1`'s leader was slowed and sent 10,000 a second, beside 300 of ordinary traffic.
   Of 998 checkouts that never touch it, 565 were refused: none in the first 3 s, then 74% to 91%. By the author's account, most chains passed the slow shard, so the
   window for all of them closed. [Fixed](admission.md#which-shard-is-it) by `6b95f3e` and `96ce5d5`, and not seen in the last check.
7. **A stuck disk freezes its node's ingress** (`stuck-disk`, at `a032f60`). Requests to it get no answer, not even a 503, until the sync ends: 828 waited
   out their 30 s. The node's main thread is the one inside `fdatasync`. The other machines go on.
8. **With `--nodes`, leaders at rest are not spread evenly** (the five `-dedicated`, at `a032f60`). A new cluster led 11, 2 and 8 shards on its three
   machines. Another led 6, 0 and 5 a minute after its last fault.
9. **A crash just after a stall left 1.36% of a run unresolved** (`awaited-steps`, at `57c20e3`; two runs on earlier builds passed). Cutting one of six machines
   off stopped nearly all charges for 1.9 s. The backlog then reached payment at once, as two nodes were killed, and 917 were closed. It is what was left of finding 2.
10. **After machines are decommissioned, leaders at rest are not spread evenly** (`founders`, at `61fa1f5`; mended). Three of six machines went, and the rest restarted.
    `m0` came up first and won eight of the eleven shards. It handed two back, and then nothing moved for over a minute: 6, 3 and 2. Four of its six had been on the machines that went.
    By reading, `better_leader` in `coordinator/placement.rs` moves a leader only to its first preferred node, and decommissioning does not change that node. So such a shard stays
    with whoever wins its election, and earlier passes were probably luck. Such a shard now goes to the voter whose machine leads fewest.

One thing in the harness was eased after its first run. Clients retried at a random ingress, so a few could meet a cut-off
one, which takes five seconds to refuse, many times running. No check failed, but a cut took up to 35 s to judge. They now
go on to the next ingress, as the documents advise. [test-changes.md](test-changes.md) has the review of that, and the rule
that it added.
