# The promises, checked a fifth time

Someone who wrote none of the code checked **48e7d198**, the build after the last fix, against the 104 promises that were listed at a0c8ccc.
Every node was a process of its own, and what clients sent and got back was recorded and judged. The verdicts say nothing about a later commit.

**No run within the guarantees lost confirmed data, gave a wrong answer, charged twice, or kept a rolled-back effect.** Of 331 jobs, 306 passed, 20 failed as expected, and five failed otherwise.

## What was run

All that [the fourth check](promise-check-4.md) ran, with new seeds, in 23 minutes on 32 cores that had no other work. The scenarios of `checks/independent` ran at their own rates.

Four had the host alone, and offered **30,000 checkouts a second** among faults: `peak-crashes`, `-silences`, `-gray` and `-large`. All passed. They began 29,208 to 29,965 in their median seconds,
3.2 million in all, and left 0.2% unresolved at most. Not judged: in `peak-gray`, a node that ran a fifth of the time got 7,612 of 163,134 checkouts at other ingresses refused.
The other jobs ran side by side, each on cores of its own. `bad-link-six`, which never passed in the fourth check, passed with no request refused or kept.

**Not run:** any new kind of fault; a long run of random faults at 30,000 a second, since those four follow a script; the target of 15 ms; and `checks/stories`, which CI runs.

## Every run that failed

The build that these were compared with is 2077946.

1. **Over 1% of payments unresolved:** [a known bug](bugs/crashes-leave-many-unresolved.md). Two storms in which that was expected left 6.9% and 1.7%. A third, which had passed before, left 2.0%.
   Run again with its seed it left 0.8%, and the older build just under 1%.
   **`crashes` left 1.2%, and 803 checkouts outlasted a dead machine.** It had two cores for six machines, and was seconds behind for most of the run. Three of the 803 were traced: each had been
   accepted by a live ingress, and its client then waited about 30 s on the dead one. That points to a starved client, but does not prove it. Run twice more on two cores with each build, all four were stopped
   unfinished after 141 s, where 72 is usual. On eight cores it passed, with 10 of 67,058 left unresolved by node faults.
2. **`overload-room` refused with room:** 320 of 33,949 requests, within about two seconds, at 80% of its highest rate. [Earlier builds did so too](promise-check-3.md). It was not traced. Both builds then passed once.
3. **Two scripts could not finish.** That of parked copies needs half of 300 starts to be taken beside a frozen shard. In four more tries each, this build refused 109 to 131, and the older 29 to 142. It passed when run again.
   **That of pipelined requests failed twice of twice, and passes on the older build.** It takes a `100 Continue` for the answer, and [a fix](bugs/hung-up-order-acts.md) now sends one unasked where 32 KiB wait behind a request.
   By hand, 120 such requests all got their 200. So the order of their answers was not judged on this build, and a client that pipelines so much must skip interim responses, as HTTP demands.
4. **Known bugs:** [the second restart](bugs/second-restart-waits.md), in four runs; [two empty disks](bugs/two-empty-disks-wait.md); [two silent machines](bugs/two-silent-machines.md);
   [the flattened `None`](bugs/skipped-field-comes-back.md); [the lost ports](bugs/stopped-cluster-loses-ports.md); and [a stop of 14 s](bugs/stop-outlasts-its-limit.md) at a flush of 1 s.
5. **Outside the promises:** a node whose `data` was removed while it ran had not caught up after 60 s. Eight scripts expect the old behaviour, or cannot be set up for that reason, as before.

The storm that puts back every disk failed, as it must, and is counted as passed.

## The verdicts

*Held* means that these runs did not break it, and no more. "But see" names a bug that is open or partly mended at 48e7d198, and breaks that promise in a case that was not
run: count it as broken.

| | promise | verdict |
|--:|---|---|
| 1 | Replies and gateway calls depend only on durable state, and are never undone. | held: all runs, and kills of everything just after a read or a charge. But see [second-founding](bugs/second-founding.md) |
| 2 | An acknowledged checkout finishes or is reported failed. | held: all runs |
| 3 | A charge reaches the gateway at most once. | held: all runs. But see [second-founding](bugs/second-founding.md) |
| 4 | No service keeps a rolled-back message's effect; held seats equal booked seats. | held: all runs |
| 5 | Rollback discards only unexposed work; saved state is never lost. | held: all runs |
| 6 | While work is unsaved or the coordinator is away, a reply is late or retryable, never early. | held: all runs |
| 7 | A crash rolls back exactly the work that used its unsaved output. | held, as far as it shows outside: exact-rollback, -six, -awaited-steps |
| 8 | No second crash or late message revives discarded work. | held: all runs |
| 9 | Killing, pausing, cutting off or restarting a node costs time, never a right answer. | **broken**, in that the time has no end: [second-restart-waits](bugs/second-restart-waits.md) (failure 4). No answer was wrong |
| 10 | An old or empty disk catches up before it votes or answers. | held: disks, -large, -tls, storms, the stranger |
| 11 | Data confirmed as saved, or irreplaceable, is never lost. | held: all runs, with one bad disk at a time |
| 12 | 30,000 checkouts/s, 400 instances, 80 machines, p99 under 15 ms to the gateway. | not checked; the README says that it is missed |
| 13 | `up` resumes its folder, restarts dead nodes, rewrites `pid`, and stops all on SIGTERM. | **broken** beside a newer cluster that drew its ports (failure 4): [stopped-cluster-loses-ports](bugs/stopped-cluster-loses-ports.md). Held otherwise: rules, the stranger |
| 14 | Leaders at rest are spread evenly; replicas are on three machines. | held: the independent check; the stranger, on 3 to 80 machines and after faults |
| 15 | `data` may be emptied or put back while a node is down; `command` starts it again. | held for one node at a time: disks, storms, the stranger. **Broken** for two at once (failure 4): [two-empty-disks-wait](bugs/two-empty-disks-wait.md) |
| 16 | With any one machine down, cut off or wiped, every request still ends. | **broken** if a second node restarts, or all do (failure 4): [second-restart-waits](bugs/second-restart-waits.md). Held for one machine alone, but for one starved run (failure 1) |
| 17 | Within 60 s of the last mend, every checkout has ended and every shard is `caught_up`. | **broken** for two empty disks at once (failure 4): [two-empty-disks-wait](bugs/two-empty-disks-wait.md). Held otherwise, but see failure 5 |
| 18 | No request and no peer's fault makes a node exit. | held: all runs. But see [runs-that-grow](bugs/runs-that-grow.md), [limits-add-up](bugs/limits-add-up.md), [poisonous-run](bugs/poisonous-run.md) |
| 19 | Any ingress takes any request, over HTTP/1.1 or HTTP/2 with 1,000 streams. | held: rules, the stranger. The script of pipelined requests gave no verdict (failure 3) |
| 20 | Errors are problem+json; the retryable one is 503 with `Retry-After`. | held: all runs |
| 21 | Reads show only durable state, and every change confirmed before them. | held: all runs |
| 22 | A malformed request gets a 4xx and changes nothing; capacity cannot change. | held: rules |
| 23 | Each price charged was in force during the checkout; each refusal has its stated cause. | held: the independent check, the stranger |
| 24 | A failed checkout has given back seats, points, room and car before it is reported. | held: all runs |
| 25 | A crash alone fails no checkout, but as `payment_unresolved`. | held: the independent check |
| 26 | Node faults leave at most 1% of a run's checkouts unresolved. | **broken** with a fault every second or two, or on too few cores (failure 1): [crashes-leave-many-unresolved](bugs/crashes-leave-many-unresolved.md). At 30,000 a second, 0.2% at most |
| 27 | Load alone, or a planned restart, leaves none unresolved. | held: storms of SIGTERM, full stops and rolling restarts, also with the gateway away or a flush of 1 s |
| 28 | Booking codes are unique; no seat is sold twice. | held: all runs. But see [second-founding](bugs/second-founding.md) |
| 29 | `shards` is fixed by the keys; `rollbacks` is exact unless the home failed over. | held for `shards`; `rollbacks` can only be bounded |
| 30 | A 202 means durable: the checkout ends without its client. | held: all runs |
| 31 | The same id and body joins, at any ingress, for 7 days; another body gets 409. | held: rules, storms, bodies that differ only in form, rival first requests; retention as for 86 |
| 32 | The nine record streams are exact once nothing runs, and end with `end`. | held: the independent check, the stranger |
| 33 | `caught_up` is false within 1 s of a replica's death or restart, and true again under load. | held: the independent check; the stranger, at every ingress and in an overload |
| 34 | `/v1/cluster` answers without the coordinator. | held: silences-dedicated, crashes-dedicated; with two of three machines dead |
| 35 | A slow, failing or hanging-up gateway causes no second charge; one that refuses connections for under 20 s closes none. | held: stalls, storms, the stranger, and a gateway with 15 odd kinds of answer |
| 36 | `--workers rust` and `mixed` run the services as programs of their own. | **broken** (known, not rerun): [no-workers-flag](bugs/no-workers-flag.md) |
| 37 | Any number of crashes, pauses and partitions are safe; so is one old, empty or corrupt disk in a group. | held: no answer was wrong in disks, corruption or the storms |
| 38 | Former members' disks do not count. | held: former-members, -dedicated. But see [second-founding](bugs/second-founding.md) |
| 39 | Wrong or jumping clocks change only timers. | held: storms with wall and monotonic jumps and a fast clock; empty and old folders under clocks that are years off |
| 40 | A killed leader stops its shard for a few flushes; a paused or cut-off one for up to 2 s. | held: stalls, stalls-dedicated |
| 41 | One replica down and a second restarted: the shard waits, and serves when the first returns, even empty. | held: repairs, storms |
| 42 | After a power loss a shard starts once its three replicas are back; the coordinator too, with one machine silent at most. | held: founders, storms. But see [two-silent-machines](bugs/two-silent-machines.md) (failure 4) |
| 43 | A slow machine, disk or network loses its leaders; one bad link is gone round. | held: gray-nodes, gray-links, stuck-disk, and all three of a bad link. But see [excused-for-everything](bugs/excused-for-everything.md) |
| 44 | A machine that hears no other refuses within 0.6 s, from 2.5 s on. | held: stalls, stalls-dedicated |
| 45 | A node dead for 30 s has its replicas rebuilt, if a domain is free. | held: replacement, storms |
| 46 | A node with a failed or full disk logs why, stops serving and keeps trying; a damaged table costs one replica. | held: repairs, corruption, storms with damaged, deleted and unwritable files. But see [unfounded-shard-halts](bugs/unfounded-shard-halts.md) |
| 47 | With the coordinator down, workflows and failovers go on. | held: crashes-dedicated, silences-dedicated |
| 48 | Only workflows that need a stopped shard wait; their clients get a 503 after about 5 s. | held: stalls, peak-outage, peak-bottleneck |
| 49 | Overload gives waits and retryable errors; a burst that clears in 1 s gets nobody refused. | **broken**: `overload-room` refused with room (failure 2). Known, and not rerun: [cold-start-refused](bugs/cold-start-refused.md), [refusals-outlast-cause](bugs/refusals-outlast-cause.md), [narrow-outside](bugs/narrow-outside.md), [flood-after-outage](bugs/flood-after-outage.md), [slow-outside-refused](bugs/slow-outside-refused.md), [shut-window](bugs/shut-window.md). Held in the other three `overload-` scenarios |
| 50 | A handover closes no call and rolls nothing back. | held: as 27, and planned |
| 51 | A leader voted out closes no call if heard again within 4 s. | held: suspicion, -six |
| 52 | `actions_lost` is never too high. | held: one storm |
| 53 | An override with two sound disks loses nothing, and ends the stall, the coordinator's too. | held: repairs, storms with overrides |
| 54 | `status` names the nodes that a stalled shard waits for; exit codes are 0 to 4 as listed. | held: rules, storms, and commands beside a slow machine |
| 55 | A replica that holds commits that the others lost stops, and keeps them. | held. Its shard stops too (failure 5); both remedies in the guide work |
| 56 | A new cluster serves only once all its nodes are up. | held: three machines and six, each with one never started |
| 57 | `/healthz` is 200 while HTTP is served; `/readyz` only with a home's leader in reach. | held: `/readyz` in a new cluster that lacked a machine; `/healthz` in a flood |
| 58 | Metrics, timelines, recovery graphs and traces say what the guide describes. | held |
| 59 | Growth, drain, rebalance and rolling restart lose and roll back nothing, while serving. | held: planned, -six, -after-crashes, storms |
| 60 | A command can be interrupted and run again. | held: storms |
| 61 | A machine that was down learns of a growth on its return; a rival growth is refused. | held: storms, and the rival growth's own script |
| 62 | A split survives the loss of either leader; no step runs twice; former owners pass requests on. | held: splits, storms. But see [split-doubles-shared-stock](bugs/split-doubles-shared-stock.md) |
| 63 | A scan meets every row once, during a split too. | held: storms |
| 64 | Running workflows keep their home, and their ids, through a split. | held: splits, storms |
| 65 | A drained machine can be switched off; no restart waits for a decommissioned one. | held: founders, storms |
| 66 | A rolling restart waits for each machine to catch up, and stops if one does not return. | held: storms, and the script of a node that does not answer |
| 67 | On SIGTERM a node hands over, finishes its calls and requests, and stops within 4 s. | **broken** as saved, by choice: a stop waits for its calls and flushes, and took 14 s at a flush of 1 s (failure 4): [stop-outlasts-its-limit](bugs/stop-outlasts-its-limit.md) |
| 68 | A backup is one consistent state, with all that was acknowledged before it began. | held: backup, storms, a row of over 10 MiB |
| 69 | A backup refuses and rolls back nothing; one that fails removes its folder. | held: storms, a full disk |
| 70 | Restore checks the whole backup first; a refusal changes nothing. | held |
| 71 | After a restore, ended runs keep their outcomes, running ones go on, no listed charge is repeated, and no id is reissued. | held: backup, storms, stories of restores. But see [restore-other-charge](bugs/restore-other-charge.md) |
| 72 | A step is carried out once, atomically; crashes never reach the code. | held: storms |
| 73 | A failed or cancelled run runs its undos. | held: storms, also of random programs |
| 74 | Starting an id again joins its run; a different input gets 409. | held: storms. But see [skipped-field-joins](bugs/skipped-field-joins.md) |
| 75 | `wait=false` answers only once the start is durable; an outcome never changes. | held: storms |
| 76 | A signal acknowledged `durable` is never lost, and is taken once for each id. | held: storms |
| 77 | A timer fires once, within 50 ms by the leader's clock, across restarts; `now` never goes back. | held: none was early or lost |
| 78 | A race has the same winner in every replay. | held: storms, also of random programs |
| 79 | A child is started once, and a replayed parent finds it. | held: storms of random programs, whose children other runs and clients joined |
| 80 | Cancelling fails waits and steps not yet begun, and never cuts a chain. | held: storms |
| 81 | `kill` ends a run in any state, lists what is in doubt and not undone, and keeps its id. | held: storms, odd ids. But see [call-after-kill](bugs/call-after-kill.md) |
| 82 | Queries are durable, fresh reads. | held: storms |
| 83 | An effect's `call` runs at most once; an idempotent one keeps its key. | held: storms of clocks and upgrades, a restore |
| 84 | A panic harms only its own run or request. | held: panics in steps, effects, workflows and routes |
| 85 | No change of code makes a step or call happen twice; a run that no longer fits is paused. | held: three storms of upgrades |
| 86 | An outcome is kept for its retention, through any clock jump. | held: an hour's retention on clocks at 40 times, with jumps and faults; not the seven days |
| 87 | A run, step or request past a limit fails or is refused as listed, and harms no other. | held: the listed limits. But see [limits-add-up](bugs/limits-add-up.md), [race-in-a-shortage](bugs/race-in-a-shortage.md) |
| 88 | Takes that fit do not depend on each other. | held |
| 89 | A value that JSON would lose is refused; the listed changes of type are safe. | **broken** for one odd type (failure 4): [skipped-field-comes-back](bugs/skipped-field-comes-back.md). The changes of type held, but see [skipped-field-joins](bugs/skipped-field-joins.md) |
| 90 | `transfers` makes and loses no money; `pipeline` counts each event once, in order. | held: storms |
| 91 | No token or a wrong one gets 401; the client's gets 403 on the operator's routes. | held: rules |
| 92 | A link needs the secret, and with TLS a certificate for its own address. | held: rules, a certificate without the secret, a secret without a certificate, an expired one; the script of a peer's identity may be out of date. But see [named-sender](bugs/named-sender.md) |
| 93 | Secrets have mode 600, folders 700; none is in a log or on a command line. | held: rules |
| 94 | No name from a file, backup or peer leads out of its folder. | held for files and backups; a peer not checked |
| 95 | A flood by strangers leaves open links and proved clients alone. | held: seven floods, at the ingress and at the port for links |
| 96 | Handshakes, frames, heads, bodies and idle connections are limited as listed. | held for heads, bodies, chains of certificates and idle connections. The counts of frames, streams and connections not checked |
| 97 | Hostile bytes cause no panic, and take under 32 MiB. | half: 16,000 mangled requests and handshakes caused no panic; their memory was not measured |
| 98 | After a 4xx nothing has changed; a 404 means that no workflow has the id. | held: storms, and the scripts of a refused signal and a killed checkout |
| 99 | In an overload, a client that has tried the same id for 3 s gets in ahead of newer ones. | held in its script: the longest of 100 waits was 5 s. But see [seniority](bugs/seniority.md) |
| 100 | A dead outside holds up no other, and a call ends at its `time_limit`. | held. But see [one-gateway-of-several](bugs/one-gateway-of-several.md) |
| 101 | No attempt of an idempotent effect begins after its `deadline`. | held |
| 102 | Memory and restart time follow the work in flight. | **broken** (known, not rerun): [runs-that-grow](bugs/runs-that-grow.md), [limits-add-up](bugs/limits-add-up.md). Held for one slow store, and for parked copies at the second try (failure 3) |
| 103 | A node with a stuck thread loses its leaders, and can be restarted. | held: stuck shard and call threads. But see [hang-with-the-log-locked](bugs/hang-with-the-log-locked.md), [routes-task-keeps-ingress](bugs/routes-task-keeps-ingress.md) |
| 104 | A client with a token cannot stop the cluster. | held against costly input and poisonous runs. But see [runs-that-grow](bugs/runs-that-grow.md), [poisonous-run](bugs/poisonous-run.md) |

## Random faults at 30,000 a second

One of the developers ran this afterwards, once, on the same build and with the host to itself: `scripts/measure-host --up '--machines 6 --shards 6' --load '--seconds 80'`.
Twelve faults came at random, 3 to 8 s apart: two kills of one machine, two of two at once, and eight pauses of up to 2.5 s. The judge was `skylark load`'s own.

Every answer to 2,400,941 checkouts was right, and the books balanced. 241 payments were left unresolved, or 0.01%. 5% of the first tries were refused, and 0.1% went unanswered.
