# The promises, checked after the first fixes

Someone who wrote none of the code checked three builds against the 104 promises that were listed at a0c8ccc. Every node was a process of
its own, and what clients sent and got back was recorded and judged.

**No run lost confirmed data, charged twice, or kept a rolled-back effect.** One fix had broken restores, and was mended (failure 1).

## What was run

| build | commit | runs |
|---|---|---|
| A | 3bcb908 | 44 scenarios of `checks/independent`, of which four were stopped. By outside scripts: 30 storms; the original reproductions of lost data and wrong answers (20) and of most other bugs (28); 26 earlier defects; 36 stories of clocks, retention, upgrades, effects, limits and diverged replicas |
| B | a55adc8 | 10 scenarios, 3 storms, 6 stories |
| C | f6a0132 | 8 scenarios, the seven `peak-` ones, and the `overload-` ones but for `overload-six`; 4 storms, 4 stories |

Fixes landed during the check. So most verdicts rest on A alone, and none says anything about a commit after C.

A *storm*, which is an outside script, loads `skylark`, `transfers` or `pipeline` with up to 200 requests a second, among overlapping kills, pauses, cuts, old or empty
disks, overrides, splits, drains, backups and restarts. The storms had 250,000 workflows and 650 faults and changes in all.
Eight had faults that no storm had before, and all eight held:

- a kill or a pause in the middle of a planned stop; SIGINT; rapid pauses; all machines frozen for 18 s
- a data folder moved away and back; a limit of eight open files put on a running node
- a flipped bit or a cut in a log, flipped bits in tables, a lost shard folder, a lost `identity`
- `override --all` where none was needed

The guide's two remedies for a diverged replica were tried too, and each kept the history that it should.

**The host was crowded.** The check had a share of twelve cores of 32, at a load of 40 to 330. Only the first ten scenarios, and a few later ones, ran at their own
rates; the rest ran at 300 checkouts a second, and the `peak-` ones at 2,000 at most. So nothing here speaks of 30,000.

## Every run that failed

1. **`backup`, at A: a new bug.** After the restore, 8,649 checkouts that the gateway had approved, and that were sent again unchanged, failed as
   `payment_unresolved`. [A fix](bugs/restore-other-charge.md) demanded a word that a gateway need not send. It passed at a0c8ccc, and passes at C.
2. **`corruption`, at A.** A damaged table passed its node's start, and the replica said `caught_up`. When another node was killed it took the lead,
   met the damage, and its shard had no leader for 42 s. No answer was wrong. A start checked no more at a0c8ccc. It passed at B and C, which
   [read every table](bugs/rot-lies-in-wait.md) after a start. But the damage is random, and that reading is in the background, so a window remains.
3. **Large steps on a pool, at A, in 2 runs of 29.** The workflow takes 50,000 scattered items in each of 20 steps. Other workflows waited 16 s, and once 31 s. In the run whose
   logs were kept, leader after leader of that shard was deposed at once, and its node's other leaders too. The cause was not traced; it looks like the runtime's own
   work on the pool's row, which is not excused as a handler's is. At a0c8ccc such steps also deposed leaders, but the one run there held.
4. **100 jobs of 1,000 nested children, at A, in 4 runs of 7.** 99 jobs ended in time. Once the last was only slow. Twice its signal got no 200 before the script gave up:
   while 90,000 children wake, signals get 503 for 10 s or more. The first failure was not looked into, and three of the seven runs sent some signals late on purpose.
   It was not compared with a0c8ccc.
5. **Time limits, at A, at a load of 100 to 330.** `disks`, `repairs`, `former-members` and `stalls` fell behind their clients. `bad-link-six` and `bad-link-lossy`
   kept requests waiting. `crashes-large` and `silences-large` had not caught up after 60 s, and the first never let 16 checkouts in; the five that were looked at had only been refused.
   No answer was wrong. The first four passed at A with more room, `stalls` side by side with a0c8ccc, and the other four at B.
   `gray-nodes-large`, `gray-links-large`, `repairs-dedicated` and `former-members-dedicated` were stopped for want of cores, and passed at B or C.
6. **`peak-outage`, at C,** at a load of 80, and by mistake at five times its rate. 1,063 checkouts that did not need the dead shard were refused or kept.
   At the same rate and a load of 50 it passed, side by side with a0c8ccc.
7. **Values, at A and C.** A flattened `None` of a struct with no fields comes back as `Some`, though [the guide](../docs/coding/values.md) says that it is refused. So it did at a0c8ccc.
8. **Old findings, at A.** A refused restore left files behind, and a stranger who only pinged kept its connection: both held at B. A new cluster of six served with
   one machine never started, as the guide now says.
9. **Scripts that expect the old behaviour, at A.** Three demand that a shard go on beside a diverged replica, and it now [stops](bugs/serves-after-divergence.md).
   One demands that `grow` succeed beside a dead machine, and it now [refuses](bugs/dead-founder.md). One lists an id with a line break as two lines, and so that id calls
   again; the guide now asks for a JSON string.
10. **Two storms, at A,** showed the [open bug](bugs/second-restart-waits.md) of one machine down and a second restarted. Overrides ended both stalls, and lost nothing.

The storm that puts back every disk failed as it must, which shows that the judge can. Two stories were started before their program was built, and were run again.

## The verdicts

*Held* means that these runs did not break it, and no more. "But see" names a bug that is open or partly mended, and breaks that promise in a case that was not
run: count it as broken. † marks a scenario of failure 5.

| | promise | verdict |
|--:|---|---|
| 1 | Replies and gateway calls depend only on durable state, and are never undone. | held: all runs. But see [second-founding](bugs/second-founding.md), [override-former-members](bugs/override-former-members.md) |
| 2 | An acknowledged checkout finishes or is reported failed. | held: all runs |
| 3 | A charge reaches the gateway at most once. | held: all runs. But see [second-founding](bugs/second-founding.md) |
| 4 | No service keeps a rolled-back message's effect; held seats equal booked seats. | held: all runs |
| 5 | Rollback discards only unexposed work; saved state is never lost. | held: all runs. But see [override-former-members](bugs/override-former-members.md) |
| 6 | While work is unsaved or the coordinator is away, a reply is late or retryable, never early. | held: all runs |
| 7 | A crash rolls back exactly the work that used its unsaved output. | held, as far as it shows outside: the three exact-rollback scenarios |
| 8 | No second crash or late message revives discarded work. | held: all runs |
| 9 | Killing, pausing, cutting off or restarting a node costs time, never a right answer. | **broken**, in that the time has no end: [second-restart-waits](bugs/second-restart-waits.md). No answer was wrong |
| 10 | An old or empty disk catches up before it votes or answers. | held: disks, -large, -tls, storms |
| 11 | Data confirmed as saved, or irreplaceable, is never lost. | held: all runs, with one bad disk at a time. But see [override-former-members](bugs/override-former-members.md) |
| 12 | 30,000 checkouts/s, 400 instances, 80 machines, p99 under 15 ms to the gateway. | not checked; the README says that it is missed |
| 13 | `up` resumes its folder, restarts dead nodes, rewrites `pid`, and stops all on SIGTERM. | held: rules |
| 14 | Leaders at rest are spread evenly; replicas are on three machines. | held: the independent check |
| 15 | `data` may be emptied or put back while a node is down; `command` starts it again. | held: disks, storms |
| 16 | With any one machine down, cut off or wiped, every request still ends. | **broken** if a second node restarts: [second-restart-waits](bugs/second-restart-waits.md). Held for one machine alone; but see [trust-given-up](bugs/trust-given-up.md), [two-voters-in-one-domain](bugs/two-voters-in-one-domain.md) |
| 17 | Within 60 s of the last mend, every checkout has ended and every shard is `caught_up`. | held, but for two runs that were starved (failure 5) |
| 18 | No request and no peer's fault makes a node exit. | held: all runs. But see [runs-that-grow](bugs/runs-that-grow.md), [forged-entries](bugs/forged-entries.md) |
| 19 | Any ingress takes any request, over HTTP/1.1 or HTTP/2 with 1,000 streams. | held: rules |
| 20 | Errors are problem+json; the retryable one is 503 with `Retry-After`. | held: all runs |
| 21 | Reads show only durable state, and every change confirmed before them. | held: all runs |
| 22 | A malformed request gets a 4xx and changes nothing; capacity cannot change. | held: rules |
| 23 | Each price charged was in force during the checkout; each refusal has its stated cause. | held: the independent check |
| 24 | A failed checkout has given back seats, points, room and car before it is reported. | held: all runs |
| 25 | A crash alone fails no checkout, but as `payment_unresolved`. | held: the independent check |
| 26 | Node faults leave at most 1% of a run's checkouts unresolved. | **broken** (known, not rerun): [crashes-leave-many-unresolved](bugs/crashes-leave-many-unresolved.md). No run here passed 1% |
| 27 | Load alone, or a planned restart, leaves none unresolved. | held: storms of SIGTERM, full stops and rolling restarts, also with the gateway away or a flush of 1 s |
| 28 | Booking codes are unique; no seat is sold twice. | held: all runs. But see [second-founding](bugs/second-founding.md) |
| 29 | `shards` is fixed by the keys; `rollbacks` is exact unless the home failed over. | held for `shards`; `rollbacks` can only be bounded |
| 30 | A 202 means durable: the checkout ends without its client. | held: all runs |
| 31 | The same id and body joins, at any ingress, for 7 days; another body gets 409. | held: rules, storms; retention as for 86 |
| 32 | The nine record streams are exact once nothing runs, and end with `end`. | held: the independent check |
| 33 | `caught_up` is false within 1 s of a replica's death or restart, and true again under load. | held: the independent check. But see failure 2 |
| 34 | `/v1/cluster` answers without the coordinator. | held: crashes, silences-dedicated |
| 35 | A slow, failing or hanging-up gateway causes no second charge; one that refuses connections for under 20 s closes none. | held: crashes, stalls†, storms |
| 36 | `--workers rust` and `mixed` run the services as programs of their own. | **broken** (known, not rerun): [no-workers-flag](bugs/no-workers-flag.md) |
| 37 | Any number of crashes, pauses and partitions are safe; so is one old, empty or corrupt disk in a group. | held: no answer was wrong in disks†, corruption or the storms |
| 38 | Former members' disks do not count. | held: former-members†, -dedicated. But see [override-former-members](bugs/override-former-members.md), [second-founding](bugs/second-founding.md) |
| 39 | Wrong or jumping clocks change only timers. | held: storms with wall and monotonic jumps, and a fast clock |
| 40 | A killed leader stops its shard for a few flushes; a paused or cut-off one for up to 2 s. | held: stalls†, stalls-dedicated |
| 41 | One replica down and a second restarted: the shard waits, and serves when the first returns, even empty. | held: repairs†, storms |
| 42 | After a power loss a shard starts once its three replicas are back; the coordinator too, with one machine silent at most. | held: founders, storms. But see [two-silent-machines](bugs/two-silent-machines.md) |
| 43 | A slow machine, disk or network loses its leaders; one bad link is gone round. | held: gray-nodes, gray-links, stuck-disk, bad-link, -six†, -lossy† |
| 44 | A machine that hears no other refuses within 0.6 s, from 2.5 s on. | held: stalls†, stalls-dedicated |
| 45 | A node dead for 30 s has its replicas rebuilt, if a domain is free. | held: replacement, storms |
| 46 | A node with a failed or full disk logs why, stops serving and keeps trying; a damaged table costs one replica. | **broken** at A, where a damaged table cost a shard 42 s (failure 2): [rot-lies-in-wait](bugs/rot-lies-in-wait.md). Held at B and C |
| 47 | With the coordinator down, workflows and failovers go on. | held: crashes, silences-dedicated |
| 48 | Only workflows that need a stopped shard wait; their clients get a 503 after about 5 s. | held: stalls†, peak-bottleneck; peak-outage in one run of two (failure 6) |
| 49 | Overload gives waits and retryable errors; a burst that clears in 1 s gets nobody refused. | **broken** (known, not rerun): [cold-start-refused](bugs/cold-start-refused.md), [refusals-outlast-cause](bugs/refusals-outlast-cause.md). Held in overload-alone, -room and -faults |
| 50 | A handover closes no call and rolls nothing back. | held: as 27, and planned |
| 51 | A leader voted out closes no call if heard again within 4 s. | held: suspicion, -six |
| 52 | `actions_lost` is never too high. | held: one storm |
| 53 | An override with two sound disks loses nothing, and ends the stall, the coordinator's too. | held: repairs†, storms with overrides. But see [override-former-members](bugs/override-former-members.md) |
| 54 | `status` names the nodes that a stalled shard waits for; exit codes are 0 to 4 as listed. | held: storms, rules |
| 55 | A replica that holds commits that the others lost stops, and keeps them. | held. Its shard now stops too (failure 9); both remedies in the guide work |
| 56 | A new cluster serves only once all its nodes are up. | **broken** as saved: six machines serve with one never started (failure 8). The guide was changed, and not the rule |
| 57 | `/healthz` is 200 while HTTP is served; `/readyz` only with a home's leader in reach. | held: `/readyz` only, in a new cluster that lacked one machine of three |
| 58 | Metrics, timelines, recovery graphs and traces say what the guide describes. | held |
| 59 | Growth, drain, rebalance and rolling restart lose and roll back nothing, while serving. | held: planned, -six, storms |
| 60 | A command can be interrupted and run again. | held: storms |
| 61 | A machine that was down learns of a growth on its return; a rival growth is refused. | held: storms, and the rival growth's own script |
| 62 | A split survives the loss of either leader; no step runs twice; former owners pass requests on. | held: splits, storms. But see [split-doubles-shared-stock](bugs/split-doubles-shared-stock.md) |
| 63 | A scan meets every row once, during a split too. | held: storms |
| 64 | Running workflows keep their home, and their ids, through a split. | held: splits, storms |
| 65 | A drained machine can be switched off; no restart waits for a decommissioned one. | held: founders, storms |
| 66 | A rolling restart waits for each machine to catch up, and stops if one does not return. | held: storms, and the script of a node that does not answer |
| 67 | On SIGTERM a node hands over, finishes its calls and requests, and stops within 4 s. | **broken** as saved, by choice: a stop now waits for its calls, and may pass 4 s: [planned-stop-closes-calls](bugs/planned-stop-closes-calls.md). No call was closed |
| 68 | A backup is one consistent state, with all that was acknowledged before it began. | held: backup, storms, a row of over 10 MiB |
| 69 | A backup refuses and rolls back nothing; one that fails removes its folder. | held: storms, a full disk |
| 70 | Restore checks the whole backup first; a refusal changes nothing. | **broken** at A (failure 8): [refused-restore-leaves-files](bugs/refused-restore-leaves-files.md). Held at B |
| 71 | After a restore, ended runs keep their outcomes, running ones go on, no listed charge is repeated, and no id is reissued. | **broken** at A, by a fix (failure 1): [restore-other-charge](bugs/restore-other-charge.md). Held at C, but for what that page leaves open |
| 72 | A step is carried out once, atomically; crashes never reach the code. | held: storms |
| 73 | A failed or cancelled run runs its undos. | held: storms |
| 74 | Starting an id again joins its run; a different input gets 409. | held: storms |
| 75 | `wait=false` answers only once the start is durable; an outcome never changes. | held: storms |
| 76 | A signal acknowledged `durable` is never lost, and is taken once for each id. | held: storms |
| 77 | A timer fires once, within 50 ms by the leader's clock, across restarts; `now` never goes back. | held in that none was early or lost; the 50 ms not checked |
| 78 | A race has the same winner in every replay. | held: storms |
| 79 | A child is started once, and a replayed parent finds it. | held: storms |
| 80 | Cancelling fails waits and steps not yet begun, and never cuts a chain. | held: storms |
| 81 | `kill` ends a run in any state, lists what is in doubt and not undone, and keeps its id. | held: storms, odd ids. But see [call-after-kill](bugs/call-after-kill.md) |
| 82 | Queries are durable, fresh reads. | held: storms |
| 83 | An effect's `call` runs at most once; an idempotent one keeps its key. | held: storms of clocks and upgrades, a restore |
| 84 | A panic harms only its own run or request. | held: panics in steps, effects, workflows and routes |
| 85 | No change of code makes a step or call happen twice; a run that no longer fits is paused. | held: three storms of upgrades |
| 86 | An outcome is kept for its retention, through any clock jump. | held: an hour's retention on clocks at 40 times, with jumps and faults; not the seven days |
| 87 | A run, step or request past a limit fails or is refused as listed, and harms no other. | **broken** on crowded cores, by large steps on a pool (failure 3): [many-items](bugs/many-items.md). The listed limits held |
| 88 | Takes that fit do not depend on each other. | held |
| 89 | A value that JSON would lose is refused; the listed changes of type are safe. | **broken** for one odd type (failure 7): [skipped-field-comes-back](bugs/skipped-field-comes-back.md). The changes of type held |
| 90 | `transfers` makes and loses no money; `pipeline` counts each event once, in order. | held: storms |
| 91 | No token or a wrong one gets 401; the client's gets 403 on the operator's routes. | held: rules |
| 92 | A link needs the secret, and with TLS a certificate for its own address. | held: rules, and a certificate without the secret |
| 93 | Secrets have mode 600, folders 700; none is in a log or on a command line. | held: rules |
| 94 | No name from a file, backup or peer leads out of its folder. | held for files and backups; a peer not checked |
| 95 | A flood by strangers leaves open links and proved clients alone. | held: one flood of unfinished requests |
| 96 | Handshakes, frames, heads, bodies and idle connections are limited as listed. | **broken** at A (failure 8): [pinging-stranger](bugs/pinging-stranger.md). Held at B. The counts of frames, streams and connections not checked |
| 97 | Hostile bytes cause no panic, and take under 32 MiB. | not checked |
| 98 | After a 4xx nothing has changed; a 404 means that no workflow has the id. | held: storms, and the scripts of a refused signal and a killed checkout |
| 99 | In an overload, a client that has tried the same id for 3 s gets in ahead of newer ones. | **broken** (known, not rerun): [seniority](bugs/seniority.md) |
| 100 | A dead outside holds up no other, and a call ends at its `time_limit`. | held |
| 101 | No attempt of an idempotent effect begins after its `deadline`. | held |
| 102 | Memory and restart time follow the work in flight. | **broken** (known, not rerun): [runs-that-grow](bugs/runs-that-grow.md). Held for a slow store |
| 103 | A node with a stuck thread loses its leaders, and can be restarted. | held: stuck shard and call threads |
| 104 | A client with a token cannot stop the cluster. | held against costly input and poisonous runs. But see [runs-that-grow](bugs/runs-that-grow.md), [poisonous-run](bugs/poisonous-run.md) |

## Since then

These notes are not the checker's. Promise 56 was mended in the rule, and its sentence put back: [the bug](bugs/founded-without-a-machine.md). What it found
of 87 and 89 is on record under [many items](bugs/many-items.md) and [skipped fields](bugs/skipped-field-comes-back.md). The `backup` scenario now runs in CI.

## The check before the fixes

At a0c8ccc another checker took what the list's own check had left out, at up to 60 workflows a second. Clocks, retention, upgrades, idempotent effects, panics,
diverged replicas, telemetry and names held. One backup of 560 MB gave up with "waited too long", and larger ones then passed. It found nine bugs:

| promise | what it found | now |
|--:|---|---|
| 3, 71 | After a restore, a listed id called again if the list began with a byte order mark, or the id had a line break. | The first held at A. The second needs a JSON string, which was not tried. |
| 71, 86 | A restore or a resumed cluster [cut its retention](bugs/retention-forgotten.md) to a week. | held at A |
| 68 | [No backup](bugs/backup-of-large-row.md) could be made once a row passed 10 MiB. | held at A |
| 89 | Three kinds of value [came back changed](bugs/skipped-field-comes-back.md). | two held; failure 7 |
| 87 | One step with [very many items](bugs/many-items.md) stalled every service. | held at A; but failure 3 |
| 56 | A new cluster of six served with one machine missing. | unchanged |
| 70 | A refused restore [left files](bugs/refused-restore-leaves-files.md). | held at B |
| 96 | A stranger who [only pinged](bugs/pinging-stranger.md) was never closed. | held at B |
| 81 | A child with an [empty id](bugs/empty-child-id.md) could not be shown. | held at A |
