# The independent check

[`checks/independent`](../checks/independent) was written from the documents, `--help` and a running cluster, by someone who
read none of the Rust and used none of Skylark's own drivers. `checks/independent/run` repeats the part on one host.
Three more such readers extended it as the documents grew.

## The promises, and how each is judged

| promise | the record must show |
|---|---|
| 1, 4, 7. Nothing seen outside is undone or revived | Every sight of an outcome is identical. Once shown, a checkout is never unknown; once ended, never running. Of two rival bodies, one always gets 409. Each gateway call belongs to a checkout that ended at step 8 or 9, with that card, amount, seats and decision. |
| 1, 5. Nothing leaves early | No acknowledgement or charge comes within one flush of the first request, and no outcome within one flush of the charge. A checkout begun while one of its shards has no quorum gets no further outside than that shard until it has one. |
| 2. Acknowledged checkouts end, with at most one charge | All have ended a minute after the load and the faults, those whose client left too. Charges that the gateway failed or dropped count. |
| 3. No effect of rolled-back work survives | All nine listings equal what the outcomes imply, line for line. Held seats, rooms, cars and spent points equal live bookings. No seat is sold twice. |
| 6. Only dependent work is rolled back | A checkout that shares only ample stock has `rollbacks` > 0 only if one of its own shards changed leader meanwhile. This is a bound: exactness cannot be seen from outside. |
| 8. Faults cost time, never an answer | All of these rules, under every fault. Each refusal was possible at some instant, each price was in force, booking codes are unique, and `shards` follows the keys. A wiped machine and one that fell behind do not serve as a majority. |
| Reads are durable and fresh | Each read of stock, price or points lies between what was confirmed before it and what was begun by its end. |
| One machine or the coordinator may be away | Checkouts from the fault's first second end while it lasts, no request hangs for 30 s, and `/v1/cluster` answers. |
| `caught_up` | False from 1 s after a replica's death, and true everywhere within 60 s of each mend, under load. |
| `payment_unresolved` | Node faults cause it for at most 1% of a run. |
| Former members' disks do not count | {A, B, C} becomes {A, D, E}. The first three come back alone, A with an old disk, and nothing gets past that shard, with the coordinator up or dead. |
| Relays, splits and a coordinator that has moved change no answer | All of these rules. After a split, a key's shard may change only along its line of descent. |
| Planned changes lose no work | No checkout that meets a SIGTERM, rebalance, drain, undrain, rolling restart or split is rolled back or unresolved, and each command succeeds. |
| Trunks change no answer, and go around a dead or paused node | All of these rules. Every shard serves within 3.5 s of killing or pausing the nodes that pass most on. |
| `write_budget` | With no operator's questions, no node makes over a tenth more writes a second, over 5 s, than the budget and the most that [replication could explain](test-changes.md#the-independent-checks-rule-for-write_budget). |
| How long things stall | Every shard serves within 0.3 s of a leader's death, and 3.5 s of a pause, a cut or a full disk. A request that needs a stopped shard is answered in 7.5 s, and one to a machine that has been cut off for 2.5 s in 1.2 s. |
| One replica down and a second restarted | Nothing gets past that shard until the first returns, empty, or until an override. With sound disks the override loses nothing. |
| A coordinator that has moved is found | With its founders off and no request sent, every shard has caught up 15 s after a restart. |
| A gateway that refuses connections | Twelve seconds of it leave no charge unresolved. |
| Backup and restore | The backup rolls nothing back. After a restore, all that was answered before it still holds, every checkout is sent again, none is charged twice, and the books match. Only those that called outside since may differ from their charge. |
| Files and commands | Modes 600 and 700; no secret or token in a log or on a command line; exit codes 0, 2 and 4; a link without a handshake is closed; `cluster.json` goes when `up` does; settings and TLS may change on resuming. |
| Conduct | No node exits unasked. Errors are problem+json; the only 5xx is 503 with `Retry-After`. |
| Rules without faults | 278 cases of validation, limits, statuses, both tokens, repeats and amounts, over both protocols; 1,000 streams on a connection; `up` restarts a node and rewrites its pid, stops all on SIGTERM, and resumes. |

The judge's test doctors an honest record in 42 ways, and each breaks the rule that it should.

**Promised in the documents, and not checked here:** the 15 ms target and the other measured figures; seven days of retention;
an override with a bad disk; a backup that meets a failover, and a restore on several machines; the 1,024 calls in doubt; timers, signals,
children and patches, which Skylark does not use; what the console, metrics, traces and recovery reports say; the bound on a
node's links; and the other limits on connections and time in `security.md`.

## Faults

Under load, with `--no-restart`: killing a leader, a whole shard, two shards in overlap, a machine, the coordinator and
everything; pausing payment and checkout leaders past their replacement, and a leader's followers; cutting a machine off
both ways and one way, with clients and the gateway still reaching it; empty, old and corrupt disks on one machine, the
first two also with everything killed or with the only other witness dead; a gateway that is slow, fails and hangs up.
Later additions: former members; crashes, pauses and cuts with `--direct-links 4`; crashes and a cut just after `grow`; and a
restart with the coordinator's founders switched off. Then: most of the above with `--trunks` and `--write-budget`, on ten nodes or more a
machine and once with TLS; a paused machine; a full disk; overrides; a new machine; and a restore.

## Can the check fail?

- **`founders` could not.** It passed on `d8c5571`, the commit before the fix that it is for. The load's requests seem to carry word of the
  coordinator, which had moved to the ingresses. It now restarts the cluster once more with no client about. On `d8c5571` the other
  services' shards then have no leader 15 s later, nor after another minute under load. With the fix it passes.
- **The rule that at most one machine refuses everything could not, on one host.** It told machines apart by the ingress's address, and
  there they all have 127.0.0.1. The harness now finds the process behind each port.
- `budget` and `budget-trunks` fail [with no budget, and with one half as large again](test-changes.md#the-independent-checks-rule-for-write_budget).
- `stalls` fails on a build without the [early refusal](cut-off.md): 2,648 requests were over the limit, most at 5.1 s.

## The last check

At `985482e`, where a full shard admits first the clients that have been trying longest. The two runs on six virtual machines were repeated, each once,
with the same clusters, plans, rate and limits as [in the check before](#the-check-before). **Both passed, by all four judges.** So did all 26 scenarios on one host (178 faults, 3,058,371 checkouts),
which the author of the change ran with the harness as it stood.

**The failure did not come back, but this does not prove it mended.** The overload behind it did not form in this cut, so the new order of admission had
little to do there. One run each way cannot tell the change from chance.

| cluster | checkouts | requests | 503 or no answer | charges | rolled back | begun without a quorum | unresolved by node faults | verdict |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| six domains, trunks and a budget | 4,660,294 | 14,847,846 | 20% (46% before) | 3,929,370 | 359 | 0 | 580 | passed |
| three domains | 2,926,775 | 12,531,130 | 41% (20% before) | 2,477,315 | 3,585 | 0 | 1,181 | passed |

**Six domains.** The 33 s cut, in steps of 5 s; the last step takes in the mend. Figures are thousands.

| | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|
| begun a second, at `9293ab6` | 30.0 | 29.7 | 30.3 | 29.8 | 27.6 | 27.2 | 16.8 |
| begun a second, now | 30.0 | 30.0 | 30.0 | 30.0 | 30.0 | 30.5 | 29.5 |
| waiting, at `9293ab6` | 29 | 38 | 54 | 73 | 72 | 76 | 80 |
| waiting, now | 15 | 13 | 13 | 13 | 19 | 17 | 5 |

- By their own `/metrics`, the five connected machines had refused 0.2% of requests from the start to 16 s into the cut. They refused none of 695,420 in the next
  15 s, and the four that were read refused none in the 5 s around the mend. Before, it was 75% at the cut's end and about 90% after it.
- Every checkout from the cut's first second ended while it lasted. How long the slowest took is not known, since a run that passes keeps no record.
- Later faults still brought overload: 30% to 62% of requests were refused in the 35 s after everything lost power, which took in the cut of two from four.
  Twice the cluster had not caught up when the next step came, 15 s after a mend: after that cut, and after the pause. The other mends took up to about 10 s.

**On one host, the change costs no throughput in an overload.** `taskset -c 0-9 ./run peak-silences` can carry under half of its load. Run in turn, `9293ab6`
got through 546,941 and 466,004 checkouts, and `985482e` 476,582 and 531,431. All four passed, so this does not bring the failure back either.

**Three domains did worse than before, though within every rule.** A backlog began with the first domain's power loss, and had not cleared when one machine went off for 33 s.
It reached the clients' limit of 80,000, the rate fell to 23,100 a second, and 17,000 or more waited throughout. Before, the same stretch took the full rate with about 5,000 waiting.
Whether the change, the machines or the earlier start is the cause is not known. The checkouts from that fault's first second all ended while it lasted, so the rule did hold under overload here.
Every shard had caught up within 10 s of each mend. No checkout began on a shard without a quorum, so the rule for those was not tried.

**What differed.** The machines were new, and the runs came in the other order. The plans began sooner after the load: the cut came at 16 s and not 21 s, and the
33 s power loss at 17 s and not 44 s. `/metrics` was read 17 times in the run with six domains. The same machine was cut off, but nothing kept shows that it led `checkout/2` at the time.

## The check before

At `9293ab6`, each run once. **One run on real machines failed:** with a machine cut off at peak load, six checkouts
were refused for as long as the cut lasted. No answer, charge or book was wrong in any run. One scenario on one host failed through an error in the harness.

**On one host** of 32 cores, with data in memory-backed files. `rules` passed too, and so did the restore after `backup`.

| scenario | offered a second | faults | checkouts | requests | charges | rolled back | begun without a quorum | unresolved by node faults |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `crashes` | 1,000 | 19 | 67,312 | 178,144 | 57,550 | 37 | 6,985 | 8 |
| `disks` | 1,000 | 9 | 34,321 | 98,940 | 29,228 | 3 | 8,894 | 27 |
| `corruption` | 500 | 4 | 11,313 | 31,449 | 9,604 | 1 | 742 | 7 |
| `silences` | 1,000 | 11 | 68,500 | 179,591 | 58,729 | 0 | 1,812 | 22 |
| `replacement` | 500 | 6 | 19,232 | 51,232 | 16,434 | 0 | 736 | 6 |
| `slow-flush` | 200 | 7 | 6,671 | 19,322 | 5,624 | 123 | 887 | 32 |
| `no-speculation` | 300 | 4 | 7,248 | 21,346 | 6,195 | 0 | 1,041 | 1 |
| `former-members` | 500 | 12 | 23,289 | 65,237 | 19,837 | 8 | 5,694 | 13 |
| `founders` | 500 | 5 | 6,801 | 24,176 | 5,742 | 0 | 737 | 0 |
| `relays` | 500 | 9 | 24,639 | 66,130 | 20,977 | 2 | 1,668 | 9 |
| `planned` | 500 | 7 | 13,472 | 34,093 | 11,479 | 0 | 0 | 0 |
| `splits` | 500 | 8 | 17,333 | 51,774 | 14,676 | 0 | 1,406 | 8 |
| `trunks` | 1,000 | 18 | 97,050 | 254,919 | 83,019 | 7 | 4,716 | 54 |
| `trunks-disks` | 1,000 | 8 | 36,734 | 101,533 | 31,305 | 0 | 7,440 | 26 |
| `trunks-planned` | 500 | 6 | 16,082 | 40,563 | 13,702 | 0 | 0 | 0 |
| `stalls` | 500 | 6 | 25,342 | 78,569 | 21,589 | 3 | 4,120 | 4 |
| `repairs` | 500 | 10 | 25,240 | 67,263 | 21,573 | 0 | 4,027 | 12 |
| `new-machine` | 500 | 3 | 9,757 | 26,863 | 8,342 | 0 | 731 | 5 |
| `backup` | 1,000 | 2 | 9,962 | 26,404 | 8,517 | 0 | 0 | 5 |
| `budget` | 1,000 | 1 | 21,815 | 60,573 | 18,654 | 0 | 1,480 | 0 |
| `budget-trunks` | 1,000 | 1 | 21,863 | 58,966 | 18,732 | 0 | 1,466 | 0 |
| `peak-crashes` | 30,000 | 7 | 791,282 | 2,124,785 | 674,110 | 372 | 37,238 | 217 |
| `peak-silences` | 30,000 | 6 | 783,930 | 2,162,411 | 664,162 | 72 | 0 | 1,879 |
| `peak-backlog` | 6,000 | 4 | 124,039 | 400,733 | 105,616 | 14 | 6,007 | 40 |
| `peak-trunks` | 30,000 | 5 | 850,267 | 2,269,032 | 723,456 | 37 | 15,333 | 228 |
| all | | 178 | 3,113,494 | 8,494,048 | 2,648,852 | 679 | 113,160 | 2,603 |

- **`former-members` failed as it ran:** "more than one machine refused every request". Those two were the machines whose ingresses the scenario
  had itself killed, and the other three served throughout. [The rule was corrected](test-changes.md#an-ingress-that-the-check-had-killed), and the same record then passes.
  So did one run with the corrected harness, on a machine of 8 cores (23,123 checkouts).
- The best seconds of the three runs at 30,000 saw 31,114, 27,436 and 32,453 checkouts begin and end. With a machine cut off, the checkouts of
  the cut's first second had all ended within 6.2 s.
- `peak-silences` left 0.24% unresolved, within the 1% but three times as many as in the check before. `slow-flush` left 0.48%.
- On a budget of 200, the busiest node made at least 192 writes a second besides replication without trunks, and 199 with them.

**On six virtual machines** of 8 cores, with TLS, real disks, the 8 ms delay, `flush_depth = 4` and three shards a service. Four more held the clients and
the gateways, and each judged its own quarter. Both runs were offered 30,000 a second for about 150 s, and both took all of it before the first fault.

| cluster | faults | checkouts | requests | charges | rolled back | begun without a quorum | unresolved by node faults | verdict |
|---|---|--:|--:|--:|--:|--:|--:|---|
| three domains, three nodes a service | 6 power losses, 2 partitions, 1 pause, a wrong clock | 3,782,930 | 11,883,157 | 3,200,151 | 2,075 | 51,998 | 2,948 | passed |
| six domains, six nodes a service, `trunks`, `write_budget = 1000`, `replace_after_s = 5` | 4 power losses, 3 partitions, 1 pause | 2,966,904 | 13,919,920 | 2,515,460 | 146 | 0 | 514 | **failed** |

- **Three domains.** One domain lost power. One machine was off for 33 s, while the rest took the full rate, and a second lost power as it came back. All
  were cut apart, and then lost power. One domain was cut off, and then left alone with one that had old disks. A machine was paused while another's clock was
  an hour ahead. All lost power, and one came back empty.
- **Six domains.** One lost power. One was cut off for 33 s. One was off until it had been replaced; then all lost power, and one came back with old disks.
  Two were cut from four, one was cut off one way, one was paused, and one came back empty.
- Every shard had caught up about 17 s after each of the two mends that involved old disks, and within 10 s of the others. In the first of those two, no new
  checkout began for most of that time.

**The failure** is of the rule that checkouts from a tolerated fault's first second end while it lasts. Three of the four judges found it.

- The machine that was cut off led `checkout/2`, which had a new leader at once. Of some 35,700 checkouts that began around the cut in those three quarters,
  99% ended within 5 s. Six, all of `checkout/2`, got only 503s for the whole 33 s, in over 30 tries each that went round all six ingresses. None had been
  acknowledged. They ended after 36 to 79 s, by when later faults had come.
- It looks like overload that feeds on its own retries. The five connected machines refused about 1% of requests before the cut, 30% five seconds into it and
  75% at its end. In the five seconds after the mend they refused about 90%, and clients began under 4,000 checkouts a second at the worst. The backlog
  never cleared in the remaining 100 s, though faults kept coming. The busiest machines were near 80% of their CPU towards the end.
- **The cause is not known.** One run cannot tell trunks, the budget, the rebuilding of replicas after 5 s and plain lack of capacity apart. The cluster with
  default links had no lone cut as long as this, so it is not cleared either. `peak-trunks` and `peak-silences` passed the same rule on one host.
- To repeat it: that cluster, `remote` from four clients at 7,500 a second each, and the leader of a `checkout` shard cut from the other machines, but not from clients, for 33 s.

The machines' power loss still keeps writes that went around the page cache, so it tests the log's syncs only weakly.

## The check at `e714ac1`

At `e714ac19547f51af22a66913679a3365cde98a17`, each run once. **No promise was broken.**

**On one host** of 32 cores, with data in memory-backed files. `rules` passed too.

| scenario | offered a second | faults | checkouts | requests | charges | rolled back | begun without a quorum | unresolved by node faults |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `crashes` | 1,000 | 19 | 67,502 | 178,047 | 57,820 | 48 | 7,092 | 9 |
| `disks` | 1,000 | 9 | 34,274 | 99,135 | 29,170 | 2 | 8,907 | 24 |
| `corruption` | 500 | 4 | 11,257 | 31,405 | 9,593 | 0 | 738 | 7 |
| `silences` | 1,000 | 11 | 92,373 | 245,471 | 78,808 | 1 | 2,482 | 32 |
| `replacement` | 500 | 6 | 22,881 | 60,786 | 19,407 | 0 | 737 | 7 |
| `slow-flush` | 200 | 7 | 6,279 | 18,076 | 5,317 | 128 | 894 | 45 |
| `no-speculation` | 300 | 4 | 9,558 | 28,027 | 8,090 | 0 | 1,035 | 0 |
| `former-members` | 500 | 12 | 23,192 | 65,384 | 19,849 | 8 | 5,717 | 11 |
| `founders` | 500 | 4 | 4,934 | 16,446 | 4,251 | 0 | 734 | 0 |
| `relays` | 500 | 9 | 32,007 | 85,535 | 27,317 | 2 | 1,675 | 10 |
| `planned` | 500 | 7 | 13,265 | 33,565 | 11,394 | 0 | 0 | 0 |
| `splits` | 500 | 8 | 20,314 | 58,118 | 17,299 | 1 | 1,403 | 14 |
| `peak-crashes` | 30,000 | 7 | 763,450 | 2,048,568 | 650,084 | 319 | 37,627 | 225 |
| `peak-silences` | 30,000 | 6 | 801,611 | 2,169,494 | 681,542 | 28 | 0 | 640 |
| `peak-backlog` | 6,000 | 4 | 128,800 | 416,296 | 109,766 | 3 | 6,095 | 41 |
| all | | 117 | 2,031,697 | 5,554,353 | 1,729,707 | 540 | 75,136 | 1,065 |

The best seconds of the two runs at 30,000 saw 33,693 and 28,651 checkouts begin and end.

**On virtual machines** of 8 cores, with TLS, real disks and the 8 ms delay, and one more for the clients and the gateway.
Each run was offered 6,000 a second. The judge knew when the long faults were in force.

| machines | faults | checkouts | requests | charges | rolled back | begun without a quorum | unresolved by node faults |
|---|---|--:|--:|--:|--:|--:|--:|
| 3 | 7 power losses, 2 partitions, 1 pause | 710,239 | 2,109,801 | 601,321 | 2,057 | 16,710 | 265 |
| 5, with `direct_links = 8` and `replace_after_s = 5` | 6 power losses, 2 partitions, 1 pause | 684,602 | 2,041,612 | 580,320 | 118 | 6,946 | 433 |

- **Three machines.** One was off for 36 s, and a second lost power as it came back. All were cut apart, and then lost power.
  One was cut off for 36 s, and then left alone with one that had old disks. All lost power, and one came back empty.
- **Five machines.** Two were off until they had been replaced, and came back with only a third, on old disks. Two were cut
  from three, one was cut off one way, one came back empty, and all lost power.
- Every shard had caught up within about 5 s of each mend.

The builds just before passed too: the three machines at `6eed95d` (727,439 checkouts), all but the two scenarios at 30,000 at
`6eed95d` on hosts of 8 cores, and all but `founders` on one host at either `2ff6338` or `6eed95d`. That program was replaced just as
the run began.

**What this leaves open.**

- The real machines were not at peak load, and their power loss keeps writes that went around the page cache, as the log's do.
  So it tests the syncs of the store and of small files better than those of the log.
- At 30,000 a second, the checkouts from a cut's first second took up to 27 s to end, of the 40 s allowed (32 s in the
  run before). [That has since been mended.](cut-off.md) New clients stay away while 20,000 wait, so in `peak-silences` none began while the quorum was gone.
- `splits` strikes just after `grow` begins. Nothing outside shows which step of a split it hits.

## Earlier counts

On one shared host of 32 cores, with data in memory-backed files, at `6b4c599`:

| scenario | offered a second | faults | checkouts | requests | charges | rolled back | begun without a quorum | unresolved by node faults | promises |
|---|---|---|---|---|---|---|---|---|---|
| `crashes` | 1,000 | 19 | 67,299 | 177,204 | 57,451 | 42 | 6,368 | 9 | kept |
| `disks` | 1,000 | 9 | 34,211 | 98,177 | 29,136 | 3 | 8,887 | 13 | kept |
| `corruption` | 500 | 4 | 11,133 | 30,907 | 9,440 | 1 | 735 | 5 | kept |
| `silences` | 1,000 | 11 | 92,150 | 244,575 | 78,760 | 1 | 1,825 | 32 | kept |
| `replacement` | 500 | 6 | 23,172 | 61,559 | 19,852 | 1 | 737 | 4 | kept |
| `slow-flush` | 200 | 7 | 5,879 | 17,173 | 4,973 | 140 | 770 | 52 | kept |
| `no-speculation` | 300 | 4 | 9,607 | 28,195 | 8,137 | 0 | 1,041 | 5 | kept |
| `peak-crashes` | 30,000 | 7 | 772,362 | 2,188,883 | 654,812 | 384 | 37,794 | 542 | kept |
| `peak-silences` | 30,000 | 6 | 752,719 | 2,126,638 | 637,537 | 7 | 0 | 2,035 | kept |
| `peak-backlog` | 6,000 | 4 | 127,106 | 408,827 | 96,044 | 13 | 6,268 | **12,221** | **over 1%** |

`rules` passed. New clients stay away while 20,000 are waiting, so an outage at peak sheds load. The best seconds of the two
runs at 30,000 saw 31,315 and 27,785 checkouts begin and end.

On three virtual machines of 4 cores, with TLS and real disks, and a fourth for the clients and the gateway, at `db06b25`.
A power loss there drops unsynced writes. The judge did not know the faults' times, so it left out the rules that need them.

| offered a second | faults | checkouts | charges | rolled back | unresolved | promises |
|---|---|---|---|---|---|---|
| 2,000 | 7 power losses (one machine; a second during recovery; all, once with a machine then wiped), 2 partitions | 329,999 | 278,719 | 1 | 68 | kept |
| 6,000 | 5 power losses (the same kinds, the first just after the cluster was made), 2 partitions | 563,927 | 460,729 | 29 | **16,779** | **over 1%** |

### Again, after the fixes

The whole one-host check was repeated, unchanged, at `411dc4f3a78cab04c98ca4df197fbd545458b20f`, and every scenario passed:
77 faults, 1,867,124 checkouts, 5,155,910 requests, 1,588,436 charges and 1,077 checkouts rolled back. `peak-backlog` left 45
of 126,703 unresolved.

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
5. **With a machine cut off at peak load, refusals grew until a few checkouts never got through**, on real machines with trunks and a budget, at `9293ab6`.
   `985482e` is meant to mend it. [The same run then passed](#the-last-check), once, but without the overload, so the mend is not proven.

One thing in the harness was eased after its first run. Clients retried at a random ingress, so a few could meet a cut-off
one, which takes five seconds to refuse, many times running. No check failed, but a cut took up to 35 s to judge. They now
go on to the next ingress, as the documents advise. [test-changes.md](test-changes.md) has the review of that, and the rule
that it added.
