# The promises, checked a third time

Someone who wrote none of the code checked **70a113a** against the 104 promises that were listed at a0c8ccc, as [the second check](promise-check-2.md) did.
Every node was a process of its own, and what clients sent and got back was recorded and judged. The verdicts say nothing about a later commit.

**No run within the guarantees lost confirmed data, charged twice, or kept a rolled-back effect.** One new bug kept an operator's command from ending (failure 1).
Two ways of emptying `data` need an operator, which Skylark's contract does not lead one to expect (failures 3 and 4).

## What was run

All 57 scenarios of `checks/independent` and its `rules`, each of which passed the first time. By outside scripts: all 55 original reproductions; 26 earlier defects;
14 attacks and old faults; 50 stories of clocks, retention, upgrades, effects, limits, diverged replicas and the host; and 53 storms, none with a seed of the second check.
The storms had over 300,000 workflows, and over 1,700 faults and changes.

New are 60 runs by a driver with its own gateway and judge, which starts and harms Skylark as a stranger would, by the contract's flags, `cluster.json` and routes.
Most kept the cluster to two cores and a real disk, with the default flags but for the one being tried. They judged over 480,000 checkouts.

- **Starts and stops:** a machine killed the moment that `cluster.json` appears; `up` stopped or killed under load, and run again on an empty or old disk; stopped while it starts,
  or beside dead, paused and cut-off nodes or a dead gateway; nodes started by hand, twice, with no environment and with output that nobody reads; nine clusters on one host.
- **Flags:** flushes of 0 to 1,000 ms, one at a time, and with no speculation; 3, 4, 5, 7, 12 and 80 machines; 400 shards on two cores; one core; 3,000 clients and 1,024 open files.
- **Faults:** each machine wiped, put back, cut off or stopped as soon as all were said to have caught up; up to eight faults together on one machine; a cut of 130 s;
  one, two or all machines frozen for 35 s; two old disks at once; a wipe under more load than two cores could take, which caught up 260 MB in 8 s.
- **Reads:** checkouts, stock and lines of the books that were read just before everything was killed; rival first requests at three ingresses;
  `caught_up` at every ingress, a second after each fault; `incarnation`, which never went back.
- **HTTP/2:** 1,000 streams on one connection, with full bodies, with bodies that are too large, and with most of them cancelled; a reader of the books that stops for 35 s.
- **The gateway:** away or hanging for 70 s, failing for 120 s, taking charges up to 25 s late, and one that closes every connection and queues only five. All had ended within 30 s of the mend.

Where the gateway was well in those runs, node faults left at most 0.6% of payments unresolved, and load or planned stops none.

**The host was crowded.** The check had a share of eight cores of 32, at a load of 30 to 190, with up to seven small runs or two large ones at a time. Most scenarios ran at 300 checkouts a second,
and the `peak-` ones at 2,000 at most, apart from their own floods. So nothing here speaks of 30,000.

## Every run that failed

1. **A storm, and then a story: a new bug.** The storm left two machines with slower flushes than the rest, so that they might not lead. `grow` then ran for 150 s with a patience of 40.
   In the story one disk took 500 ms, and `rebalance` was still going after 100 s with a patience of 20. Any change in what a command waited for counted as progress, and a slow follower
   changes it all the time. It has [since been mended](bugs/command-never-gives-up.md); this check did not run that build.
2. **Five original reproductions could not be set up.** They begin by emptying every node's data, which halted a cluster that had never had work. That has [since been mended](bugs/unused-cluster-halts.md).
   Copies that remove `had-data/` too all passed. The one of an earlier life empties the folders a second time, and its first copy, which missed that, halted there.
3. **`data` removed just too late.** A node was killed, and its data removed about a tenth of a second later. `up` had restarted it by then, after 50 ms. It took its folder for
   [one that is away](bugs/folder-away.md), said so every 5 s, and never caught up. The other two served, and nothing was lost. The contract allows emptying only while a node is down,
   so use `--no-restart`, or stop the process before the data goes and kill it afterwards. That passed.
4. **Two nodes' `data` emptied at once.** Every shard halted for an operator, though the third disk was whole. [The guarantees](../docs/concepts/guarantees.md#what-stalls) say so. The contract names no such limit,
   and promises that all has ended within 60 s of the mend.
5. **Known bugs, as they were.** Three storms showed [the second restart](bugs/second-restart-waits.md); the two that had overrides lost nothing by them. One script each showed
   [two silent machines](bugs/two-silent-machines.md) and [the flattened `None`](bugs/skipped-field-comes-back.md). One storm with a flush of 1 s saw a stop take 13 s, which the guide allows.
6. **One storm left 9% of its payments unresolved,** 327 of 3,535: [a known bug](bugs/crashes-leave-many-unresolved.md). It had 74 faults in 80 s, up to three at a time, a flush of 100 ms and a gateway that took a second.
   All but seven were ordered during one stall of 13 s. One machine then took over both `payment` shards with that backlog, and was killed within a second. That fits the window of calls which
   the guarantees describe, though the gateway's own times were not kept.
7. **Scripts that expect the old behaviour,** as in the second check. Three demand that a shard go on beside a diverged replica. One lists an id with a line break as two lines. One demands that `grow` succeed
   beside a dead machine; a copy that follows the refusal's advice does grow, and fails only for that first refusal. One cannot forge its backup, as the name is refused.
8. **A storm of random programs, whose judge was wrong.** After a restore, a run from the backup spawned a child, whose idempotent effect failed in doubt. [The guide](../docs/operating/backup.md#limits) says that it will.
   With that allowed, the seed passed.
9. **Two runs that did not start.** `--shards 40` with 1,024 open files was refused, with the number that it needs, and passed without that limit. One storm was given `--tls`, which its clients do not speak.

The storm that puts back every disk failed as it must, which shows that its judge can. The new driver's judge of the books was not tried in that way.
The script that tries a peer's identity was refused in every case, and so may only show that its handshake is out of date.

## The verdicts

*Held* means that these runs did not break it, and no more. "But see" names a bug that was open or partly mended at 70a113a, and breaks that promise in a case that was not
run: count it as broken. "The stranger" is the new driver.

| | promise | verdict |
|--:|---|---|
| 1 | Replies and gateway calls depend only on durable state, and are never undone. | held: all runs, and reads just before a kill of everything. But see [second-founding](bugs/second-founding.md) |
| 2 | An acknowledged checkout finishes or is reported failed. | held: all runs |
| 3 | A charge reaches the gateway at most once. | held: all runs. But see [second-founding](bugs/second-founding.md) |
| 4 | No service keeps a rolled-back message's effect; held seats equal booked seats. | held: all runs |
| 5 | Rollback discards only unexposed work; saved state is never lost. | held: all runs |
| 6 | While work is unsaved or the coordinator is away, a reply is late or retryable, never early. | held: all runs |
| 7 | A crash rolls back exactly the work that used its unsaved output. | held, as far as it shows outside: exact-rollback, -six, -awaited-steps |
| 8 | No second crash or late message revives discarded work. | held: all runs |
| 9 | Killing, pausing, cutting off or restarting a node costs time, never a right answer. | **broken**, in that the time has no end: [second-restart-waits](bugs/second-restart-waits.md) (failure 5). No answer was wrong |
| 10 | An old or empty disk catches up before it votes or answers. | held: disks, -large, -tls, storms, the stranger |
| 11 | Data confirmed as saved, or irreplaceable, is never lost. | held: all runs, with one bad disk at a time |
| 12 | 30,000 checkouts/s, 400 instances, 80 machines, p99 under 15 ms to the gateway. | not checked; the README says that it is missed |
| 13 | `up` resumes its folder, restarts dead nodes, rewrites `pid`, and stops all on SIGTERM. | held: rules, the stranger |
| 14 | Leaders at rest are spread evenly; replicas are on three machines. | held: the independent check; the stranger, on 3 to 80 machines and after faults |
| 15 | `data` may be emptied or put back while a node is down; `command` starts it again. | held for one node at a time: disks, storms, the stranger. **Broken** for two at once (failure 4), and for all three of an unused cluster (failure 2): [unused-cluster-halts](bugs/unused-cluster-halts.md) |
| 16 | With any one machine down, cut off or wiped, every request still ends. | **broken** if a second node restarts (failure 5): [second-restart-waits](bugs/second-restart-waits.md). Held for one machine alone, whatever befell it |
| 17 | Within 60 s of the last mend, every checkout has ended and every shard is `caught_up`. | held, but for two empty disks at once and for data removed under a running node (failures 3 and 4) |
| 18 | No request and no peer's fault makes a node exit. | held: all runs. But see [runs-that-grow](bugs/runs-that-grow.md), [poisonous-run](bugs/poisonous-run.md) |
| 19 | Any ingress takes any request, over HTTP/1.1 or HTTP/2 with 1,000 streams. | held: rules, the stranger |
| 20 | Errors are problem+json; the retryable one is 503 with `Retry-After`. | held: all runs |
| 21 | Reads show only durable state, and every change confirmed before them. | held: all runs |
| 22 | A malformed request gets a 4xx and changes nothing; capacity cannot change. | held: rules |
| 23 | Each price charged was in force during the checkout; each refusal has its stated cause. | held: the independent check |
| 24 | A failed checkout has given back seats, points, room and car before it is reported. | held: all runs |
| 25 | A crash alone fails no checkout, but as `payment_unresolved`. | held: the independent check |
| 26 | Node faults leave at most 1% of a run's checkouts unresolved. | **broken** in one storm (failure 6): [crashes-leave-many-unresolved](bugs/crashes-leave-many-unresolved.md). The stranger saw 0.6% at most |
| 27 | Load alone, or a planned restart, leaves none unresolved. | held: storms of SIGTERM, full stops and rolling restarts, also with the gateway away or a flush of 1 s |
| 28 | Booking codes are unique; no seat is sold twice. | held: all runs. But see [second-founding](bugs/second-founding.md) |
| 29 | `shards` is fixed by the keys; `rollbacks` is exact unless the home failed over. | held for `shards`; `rollbacks` can only be bounded |
| 30 | A 202 means durable: the checkout ends without its client. | held: all runs |
| 31 | The same id and body joins, at any ingress, for 7 days; another body gets 409. | held: rules, storms, bodies that differ only in form, rival first requests; retention as for 86 |
| 32 | The nine record streams are exact once nothing runs, and end with `end`. | held: the independent check, the stranger |
| 33 | `caught_up` is false within 1 s of a replica's death or restart, and true again under load. | held: the independent check; the stranger, at every ingress and in an overload |
| 34 | `/v1/cluster` answers without the coordinator. | held: crashes, silences-dedicated; with two of three machines dead |
| 35 | A slow, failing or hanging-up gateway causes no second charge; one that refuses connections for under 20 s closes none. | held: crashes, stalls, storms, the stranger, and a gateway with 15 odd kinds of answer |
| 36 | `--workers rust` and `mixed` run the services as programs of their own. | **broken** (known, not rerun): [no-workers-flag](bugs/no-workers-flag.md) |
| 37 | Any number of crashes, pauses and partitions are safe; so is one old, empty or corrupt disk in a group. | held: no answer was wrong in disks, corruption or the storms |
| 38 | Former members' disks do not count. | held: former-members, -dedicated. But see [second-founding](bugs/second-founding.md) |
| 39 | Wrong or jumping clocks change only timers. | held: storms with wall and monotonic jumps and a fast clock; empty and old folders under clocks that are years off |
| 40 | A killed leader stops its shard for a few flushes; a paused or cut-off one for up to 2 s. | held: stalls, stalls-dedicated |
| 41 | One replica down and a second restarted: the shard waits, and serves when the first returns, even empty. | held: repairs, storms |
| 42 | After a power loss a shard starts once its three replicas are back; the coordinator too, with one machine silent at most. | held: founders, storms. But see [two-silent-machines](bugs/two-silent-machines.md) (failure 5) |
| 43 | A slow machine, disk or network loses its leaders; one bad link is gone round. | held: gray-nodes, gray-links, stuck-disk, bad-link, -six, -lossy. But see [excused-for-everything](bugs/excused-for-everything.md) |
| 44 | A machine that hears no other refuses within 0.6 s, from 2.5 s on. | held: stalls, stalls-dedicated |
| 45 | A node dead for 30 s has its replicas rebuilt, if a domain is free. | held: replacement, storms |
| 46 | A node with a failed or full disk logs why, stops serving and keeps trying; a damaged table costs one replica. | held: repairs, corruption, storms with damaged, deleted and unwritable files |
| 47 | With the coordinator down, workflows and failovers go on. | held: crashes, silences-dedicated |
| 48 | Only workflows that need a stopped shard wait; their clients get a 503 after about 5 s. | held: stalls, peak-outage, peak-bottleneck |
| 49 | Overload gives waits and retryable errors; a burst that clears in 1 s gets nobody refused. | **broken** (known, not rerun): [cold-start-refused](bugs/cold-start-refused.md), [refusals-outlast-cause](bugs/refusals-outlast-cause.md), [narrow-outside](bugs/narrow-outside.md), [flood-after-outage](bugs/flood-after-outage.md). Held in all four `overload-` scenarios |
| 50 | A handover closes no call and rolls nothing back. | held: as 27, and planned |
| 51 | A leader voted out closes no call if heard again within 4 s. | held: suspicion, -six |
| 52 | `actions_lost` is never too high. | held: one storm |
| 53 | An override with two sound disks loses nothing, and ends the stall, the coordinator's too. | held: repairs, storms with overrides |
| 54 | `status` names the nodes that a stalled shard waits for; exit codes are 0 to 4 as listed. | **broken** for exit code 3 beside a slow machine (failure 1): [command-never-gives-up](bugs/command-never-gives-up.md). Held otherwise |
| 55 | A replica that holds commits that the others lost stops, and keeps them. | held. Its shard stops too (failure 7); both remedies in the guide work |
| 56 | A new cluster serves only once all its nodes are up. | held: three machines and six, each with one never started |
| 57 | `/healthz` is 200 while HTTP is served; `/readyz` only with a home's leader in reach. | held: `/readyz` in a new cluster that lacked a machine; `/healthz` in a flood |
| 58 | Metrics, timelines, recovery graphs and traces say what the guide describes. | held |
| 59 | Growth, drain, rebalance and rolling restart lose and roll back nothing, while serving. | held: planned, -six, -after-crashes, storms. One `grow` never ended (failure 1) |
| 60 | A command can be interrupted and run again. | held: storms |
| 61 | A machine that was down learns of a growth on its return; a rival growth is refused. | held: storms, and the rival growth's own script |
| 62 | A split survives the loss of either leader; no step runs twice; former owners pass requests on. | held: splits, storms. But see [split-doubles-shared-stock](bugs/split-doubles-shared-stock.md) |
| 63 | A scan meets every row once, during a split too. | held: storms |
| 64 | Running workflows keep their home, and their ids, through a split. | held: splits, storms |
| 65 | A drained machine can be switched off; no restart waits for a decommissioned one. | held: founders, storms |
| 66 | A rolling restart waits for each machine to catch up, and stops if one does not return. | held: storms, and the script of a node that does not answer |
| 67 | On SIGTERM a node hands over, finishes its calls and requests, and stops within 4 s. | **broken** as saved, by choice: a stop waits for its calls and flushes, and took 13 s at a flush of 1 s (failure 5), and 8 s with the gateway away: [planned-stop-closes-calls](bugs/planned-stop-closes-calls.md) |
| 68 | A backup is one consistent state, with all that was acknowledged before it began. | held: backup, storms, a row of over 10 MiB |
| 69 | A backup refuses and rolls back nothing; one that fails removes its folder. | held: storms, a full disk |
| 70 | Restore checks the whole backup first; a refusal changes nothing. | held |
| 71 | After a restore, ended runs keep their outcomes, running ones go on, no listed charge is repeated, and no id is reissued. | held: backup, storms, stories of restores. But see [restore-other-charge](bugs/restore-other-charge.md), [terms-miss-live-children](bugs/terms-miss-live-children.md) |
| 72 | A step is carried out once, atomically; crashes never reach the code. | held: storms |
| 73 | A failed or cancelled run runs its undos. | held: storms, also of random programs |
| 74 | Starting an id again joins its run; a different input gets 409. | held: storms |
| 75 | `wait=false` answers only once the start is durable; an outcome never changes. | held: storms |
| 76 | A signal acknowledged `durable` is never lost, and is taken once for each id. | held: storms |
| 77 | A timer fires once, within 50 ms by the leader's clock, across restarts; `now` never goes back. | held: none was early or lost; 1,000 timers in a calm cluster were 3 ms late at the median, and 48 ms at most |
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
| 89 | A value that JSON would lose is refused; the listed changes of type are safe. | **broken** for one odd type (failure 5): [skipped-field-comes-back](bugs/skipped-field-comes-back.md). The changes of type held |
| 90 | `transfers` makes and loses no money; `pipeline` counts each event once, in order. | held: storms |
| 91 | No token or a wrong one gets 401; the client's gets 403 on the operator's routes. | held: rules |
| 92 | A link needs the secret, and with TLS a certificate for its own address. | held: rules, a certificate without the secret, a secret without a certificate, an expired one. But see [named-sender](bugs/named-sender.md) |
| 93 | Secrets have mode 600, folders 700; none is in a log or on a command line. | held: rules |
| 94 | No name from a file, backup or peer leads out of its folder. | held for files and backups; a peer not checked |
| 95 | A flood by strangers leaves open links and proved clients alone. | held: seven floods, at the ingress and at the port for links |
| 96 | Handshakes, frames, heads, bodies and idle connections are limited as listed. | held for heads, bodies, chains of certificates and idle connections. The counts of frames, streams and connections not checked |
| 97 | Hostile bytes cause no panic, and take under 32 MiB. | half: 16,000 mangled requests and handshakes caused no panic; their memory was not measured |
| 98 | After a 4xx nothing has changed; a 404 means that no workflow has the id. | held: storms, and the scripts of a refused signal and a killed checkout |
| 99 | In an overload, a client that has tried the same id for 3 s gets in ahead of newer ones. | held in its script: the longest of 100 waits was 6 s. But see [seniority](bugs/seniority.md) |
| 100 | A dead outside holds up no other, and a call ends at its `time_limit`. | held |
| 101 | No attempt of an idempotent effect begins after its `deadline`. | held |
| 102 | Memory and restart time follow the work in flight. | **broken** (known, not rerun): [runs-that-grow](bugs/runs-that-grow.md), [limits-add-up](bugs/limits-add-up.md). Held for one slow store, in a copy of its script (failure 2) |
| 103 | A node with a stuck thread loses its leaders, and can be restarted. | held: stuck shard and call threads |
| 104 | A client with a token cannot stop the cluster. | held against costly input and poisonous runs. But see [runs-that-grow](bugs/runs-that-grow.md), [poisonous-run](bugs/poisonous-run.md) |

## After the last fixes

These ran at bd28d58, on a host with little else to do. They are a part of the check, and not all of it.

| run | result |
|---|---|
| `peak-crashes` at 30,000 a second | Passed: 621,656 checkouts through seven faults, one of them a kill of everything. 1,030 payments (0.2%) were unresolved. |
| The 20 original reproductions of lost data and wrong answers | 19 passed as written. That of an earlier life [cannot be set up](bugs/unused-cluster-halts.md), and its story passes. |
| `overload-room`, at 7a194ef | Passed six times of six, and 70a113a beside it three of three. |

`overload-room` had failed three times in five with the first of the changes to admission, at a load of 50 to 107, where 70a113a passed three of three. It refused with room in its steady phase.
Those failures were not traced, so the two builds were later run alternately, five times each, at a load of 58 to 134. 70a113a refused in its steady phase twice (4% and 2%), and 2077946 once (56%).
Each also failed once because the clients could not send a burst. So the failure is not new. The scenario finds the highest rate first and then asks for most of it, which is
no longer there if others have since taken part of the core. Five runs do not show whether the size of the refusals differs.
