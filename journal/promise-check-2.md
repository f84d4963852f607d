# The promises, checked again after 112 fixes

Someone who wrote none of the code checked the build against the 104 promises that were listed at a0c8ccc, as [the first check](promise-check-1.md) did.
Every node was a process of its own, and what clients sent and got back was recorded and judged.

**No run lost confirmed data, charged twice, or kept a rolled-back effect.** Two new bugs of one kind left a node down for good (failures 1 and 2). Both are mended.

## What was run

| build | commit | runs |
|---|---|---|
| A | 0be5b50 | All 55 scenarios of `checks/independent`. By outside scripts: 56 storms; all 55 original reproductions; 26 earlier defects; 13 attacks by strangers; 38 stories of clocks, retention, upgrades, effects, limits and diverged replicas; 13 new stories |
| B | ef77744 | 8 scenarios, 7 storms and 12 stories, chosen for what had changed: overrides, empty folders, restores and retention |

The verdicts are A's, unless they name B. None says anything about a later commit.

A *storm* loads an example with up to 200 requests a second, among overlapping faults and planned changes. Those at A had over 300,000 workflows, and over 1,300 faults and changes.
These had not been tried before:

- **Links:** resets, refused connections, and a network that drops only large packets.
- **Starts:** eight kills in a row during a start, also on an empty disk; machines that differ in threads, flushes, election time or speculation; a second `up`; `up` killed alone; two operators at once.
- **Disks:** a copy made while running, put back; an old log with a new store, and the reverse; files deleted under a running node; a zeroed tail; a limit on the size of files; a lost `hosts/`.
- **Random programs:** trees of steps, undos, effects, races, signals and children, which clients cancel, kill and join. Each step has a row of its own, which must fit the outcomes, after a restore too.
- **Requests:** huge and oddly written numbers, odd ids, pipelined, chunked, cut and half-closed requests, and mangled bytes. A gateway that redirects, lies in an error's body, or breaks off.
- **The host:** a closed or full output, a full disk for logs, a missing program, a taken port, odd and moved folders, extreme flags, and backups into odd places.

**The host was crowded.** The check had a share of eight cores of 32, mostly at a load of 60 to 160. Most scenarios ran at 300 checkouts a second, and the `peak-` ones at 2,000 at most, apart from
their own floods. So nothing here speaks of 30,000.

## Every run that failed

1. **A storm, and then a story: a new bug.** A node whose `hosts/` was removed while it ran stepped down at the next news of a host, as when any machine starts in an empty folder. It
   never came back, though the guide says that `hosts/` is learnt again. With two such nodes no shard had a leader. [Mended](bugs/cleared-folders.md); the story and the storm's seed pass at B.
2. **A story, twice: a new bug.** Once `logs/` or `run/` had been removed, `up` could never restart a dead node. The same fix; it passes at B.
3. **Eight scenarios, starved.** `exact-rollback`, `crashes-large`, `disks-large`, `silences-large`, and `crashes-`, `silences-`, `stalls-` and `former-members-dedicated` were run all at once by mistake,
   at a load of up to 390. In seven, the median checkout took 0.7 to 2 s from the start. All missed the 60 s, six left 1.3 to 12% of payments unresolved, and one rolled back work with no node harmed.
   Three had checkouts that "never ended". Their records show that none of those was ever acknowledged or charged. No answer was wrong, and all eight passed two at a time.
4. **Limits of load.** `peak-bottleneck`, beside another large scenario, refused or kept 717 checkouts that did not need the slow shard. Alone it passed, and a0c8ccc, run next, failed with 462.
   `overload-room` refused one request of 35,701, while others had 12% of its core, and passed a second time. Neither failure was traced, so a second pass proves little.
5. **Known bugs, as they were.** Three storms showed [the second restart](bugs/second-restart-waits.md); the two that had overrides lost nothing by them. One script each showed
   [two silent machines](bugs/two-silent-machines.md), [seniority](bugs/seniority.md) and [the flattened `None`](bugs/skipped-field-comes-back.md). One storm with a flush of 1 s saw a stop take 12 s, which the guide allows.
6. **Scripts that expect the old behaviour.** Three demand that a shard go on beside a diverged replica. One lists an id with a line break as two lines. One demands that `grow` succeed beside a dead machine;
   a copy that follows the refusal's advice does grow, and fails only for that first refusal. One cannot forge its backup, as the name is refused.
7. **Five storms of random programs, whose judge was wrong.** It did not allow that a child may be started, and so cancelled, by another tree, nor that a failure names a killed child as in doubt.
   The guide says both. With that allowed, their seeds passed.
8. **At B,** only the storm of a power loss that leaves a machine dead, as in failure 5. Overrides ended the stall, and lost nothing.

The storm that puts back every disk failed as it must, which shows that the judge can. The script that tries a peer's identity was refused in every case, and so may only show that its handshake is out of date.

## Why nested children are slow

In the first check, 100 jobs of 1,000 nested children missed their limits in 4 runs of 7. Here all five runs passed, in 48 to 73 s. There are two causes, and neither loses anything.

- The jobs and their tasks come to 100,100 runs, and children wait from 100,000. So the last job's last tasks are put off. Nobody tells a parent that there is room again: it asks
  with pauses that double up to 35 or 44 s (`workflows/sending.rs`). If it just misses the room at about 40 s, it asks next at about 77 s, and the task then sleeps for 20. The script allows 90.
- When so many timers fire at once, the leader's queue of 50,000 messages fills. Clients' requests then get 503 for 10 to 20 s, signals included, and other messages are dropped. A parent
  learns of a dropped result only when it next asks.

A story that holds the shard full fits both, though the dropping itself was only read in the code. There was room from 46 s, and the waiting child started at 77 s. A job whose children were all due by 49 s ended at 95 s.
No document promises less delay, but none warns of it.

## The verdicts

*Held* means that these runs did not break it, and no more. "But see" names a bug that was open or partly mended at A, and breaks that promise in a case that was not
run: count it as broken. † marks a scenario of failure 3.

| | promise | verdict |
|--:|---|---|
| 1 | Replies and gateway calls depend only on durable state, and are never undone. | held: all runs. But see [second-founding](bugs/second-founding.md), [override-former-members](bugs/override-former-members.md) |
| 2 | An acknowledged checkout finishes or is reported failed. | held: all runs |
| 3 | A charge reaches the gateway at most once. | held: all runs. But see [second-founding](bugs/second-founding.md) |
| 4 | No service keeps a rolled-back message's effect; held seats equal booked seats. | held: all runs |
| 5 | Rollback discards only unexposed work; saved state is never lost. | held: all runs. But see [override-former-members](bugs/override-former-members.md) |
| 6 | While work is unsaved or the coordinator is away, a reply is late or retryable, never early. | held: all runs |
| 7 | A crash rolls back exactly the work that used its unsaved output. | held, as far as it shows outside: exact-rollback†, -six, -awaited-steps |
| 8 | No second crash or late message revives discarded work. | held: all runs |
| 9 | Killing, pausing, cutting off or restarting a node costs time, never a right answer. | **broken**, in that the time has no end: [second-restart-waits](bugs/second-restart-waits.md) (failure 5). No answer was wrong |
| 10 | An old or empty disk catches up before it votes or answers. | held: disks, -large†, -tls, storms |
| 11 | Data confirmed as saved, or irreplaceable, is never lost. | held: all runs, with one bad disk at a time. But see [override-former-members](bugs/override-former-members.md) |
| 12 | 30,000 checkouts/s, 400 instances, 80 machines, p99 under 15 ms to the gateway. | not checked; the README says that it is missed |
| 13 | `up` resumes its folder, restarts dead nodes, rewrites `pid`, and stops all on SIGTERM. | **broken** at A once `logs/` or `run/` is removed (failure 2): [cleared-folders](bugs/cleared-folders.md). Held otherwise, and at B |
| 14 | Leaders at rest are spread evenly; replicas are on three machines. | held: the independent check |
| 15 | `data` may be emptied or put back while a node is down; `command` starts it again. | held: disks, storms |
| 16 | With any one machine down, cut off or wiped, every request still ends. | **broken** if a second node restarts (failure 5): [second-restart-waits](bugs/second-restart-waits.md); and at A after a lost `hosts/` (failure 1). Held for one machine alone; but see [trust-given-up](bugs/trust-given-up.md), [two-voters-in-one-domain](bugs/two-voters-in-one-domain.md), [late-report-costs-vote](bugs/late-report-costs-vote.md), [leader-with-two-of-four](bugs/leader-with-two-of-four.md) |
| 17 | Within 60 s of the last mend, every checkout has ended and every shard is `caught_up`. | **broken** at A after a lost `hosts/` (failure 1): [cleared-folders](bugs/cleared-folders.md). Held otherwise, but for eight starved runs (failure 3) |
| 18 | No request and no peer's fault makes a node exit. | held: all runs. But see [runs-that-grow](bugs/runs-that-grow.md), [forged-entries](bugs/forged-entries.md) |
| 19 | Any ingress takes any request, over HTTP/1.1 or HTTP/2 with 1,000 streams. | held: rules |
| 20 | Errors are problem+json; the retryable one is 503 with `Retry-After`. | held: all runs |
| 21 | Reads show only durable state, and every change confirmed before them. | held: all runs |
| 22 | A malformed request gets a 4xx and changes nothing; capacity cannot change. | held: rules |
| 23 | Each price charged was in force during the checkout; each refusal has its stated cause. | held: the independent check |
| 24 | A failed checkout has given back seats, points, room and car before it is reported. | held: all runs |
| 25 | A crash alone fails no checkout, but as `payment_unresolved`. | held: the independent check |
| 26 | Node faults leave at most 1% of a run's checkouts unresolved. | **broken** (known): [crashes-leave-many-unresolved](bugs/crashes-leave-many-unresolved.md). Here only six starved runs passed 1% (failure 3) |
| 27 | Load alone, or a planned restart, leaves none unresolved. | held: storms of SIGTERM, full stops and rolling restarts, also with the gateway away or a flush of 1 s |
| 28 | Booking codes are unique; no seat is sold twice. | held: all runs. But see [second-founding](bugs/second-founding.md) |
| 29 | `shards` is fixed by the keys; `rollbacks` is exact unless the home failed over. | held for `shards`; `rollbacks` can only be bounded |
| 30 | A 202 means durable: the checkout ends without its client. | held: all runs |
| 31 | The same id and body joins, at any ingress, for 7 days; another body gets 409. | held: rules, storms, bodies that differ only in form; retention as for 86 |
| 32 | The nine record streams are exact once nothing runs, and end with `end`. | held: the independent check |
| 33 | `caught_up` is false within 1 s of a replica's death or restart, and true again under load. | held: the independent check |
| 34 | `/v1/cluster` answers without the coordinator. | held: crashes, silences-dedicated† |
| 35 | A slow, failing or hanging-up gateway causes no second charge; one that refuses connections for under 20 s closes none. | held: crashes, stalls, storms, and a gateway with 15 odd kinds of answer |
| 36 | `--workers rust` and `mixed` run the services as programs of their own. | **broken** (known, not rerun): [no-workers-flag](bugs/no-workers-flag.md) |
| 37 | Any number of crashes, pauses and partitions are safe; so is one old, empty or corrupt disk in a group. | held: no answer was wrong in disks, corruption or the storms |
| 38 | Former members' disks do not count. | held: former-members, -dedicated†. But see [override-former-members](bugs/override-former-members.md), [second-founding](bugs/second-founding.md) |
| 39 | Wrong or jumping clocks change only timers. | held: storms with wall and monotonic jumps and a fast clock; empty and old folders under clocks that are years off |
| 40 | A killed leader stops its shard for a few flushes; a paused or cut-off one for up to 2 s. | held: stalls, stalls-dedicated† |
| 41 | One replica down and a second restarted: the shard waits, and serves when the first returns, even empty. | held: repairs, storms |
| 42 | After a power loss a shard starts once its three replicas are back; the coordinator too, with one machine silent at most. | held: founders, storms. But see [two-silent-machines](bugs/two-silent-machines.md) (failure 5) |
| 43 | A slow machine, disk or network loses its leaders; one bad link is gone round. | held: gray-nodes, gray-links, stuck-disk, bad-link, -six, -lossy |
| 44 | A machine that hears no other refuses within 0.6 s, from 2.5 s on. | held: stalls, stalls-dedicated† |
| 45 | A node dead for 30 s has its replicas rebuilt, if a domain is free. | held: replacement, storms |
| 46 | A node with a failed or full disk logs why, stops serving and keeps trying; a damaged table costs one replica. | held: repairs, corruption, storms with damaged, deleted and unwritable files |
| 47 | With the coordinator down, workflows and failovers go on. | held: crashes, silences-dedicated† |
| 48 | Only workflows that need a stopped shard wait; their clients get a 503 after about 5 s. | held: stalls, peak-outage; peak-bottleneck in one run of two (failure 4) |
| 49 | Overload gives waits and retryable errors; a burst that clears in 1 s gets nobody refused. | **broken** (known, not rerun): [cold-start-refused](bugs/cold-start-refused.md), [refusals-outlast-cause](bugs/refusals-outlast-cause.md). Held in overload-alone, -six and -faults; overload-room in one run of two (failure 4) |
| 50 | A handover closes no call and rolls nothing back. | held: as 27, and planned |
| 51 | A leader voted out closes no call if heard again within 4 s. | held: suspicion, -six |
| 52 | `actions_lost` is never too high. | held: one storm |
| 53 | An override with two sound disks loses nothing, and ends the stall, the coordinator's too. | held: repairs, storms with overrides. But see [override-former-members](bugs/override-former-members.md) |
| 54 | `status` names the nodes that a stalled shard waits for; exit codes are 0 to 4 as listed. | held: storms, rules |
| 55 | A replica that holds commits that the others lost stops, and keeps them. | held. Its shard stops too (failure 6); both remedies in the guide work |
| 56 | A new cluster serves only once all its nodes are up. | held: three machines and six, each with one never started |
| 57 | `/healthz` is 200 while HTTP is served; `/readyz` only with a home's leader in reach. | held: `/readyz` in a new cluster that lacked a machine; `/healthz` in a flood |
| 58 | Metrics, timelines, recovery graphs and traces say what the guide describes. | held |
| 59 | Growth, drain, rebalance and rolling restart lose and roll back nothing, while serving. | held: planned, -six, storms |
| 60 | A command can be interrupted and run again. | held: storms |
| 61 | A machine that was down learns of a growth on its return; a rival growth is refused. | held: storms, and the rival growth's own script |
| 62 | A split survives the loss of either leader; no step runs twice; former owners pass requests on. | held: splits, storms. But see [split-doubles-shared-stock](bugs/split-doubles-shared-stock.md) |
| 63 | A scan meets every row once, during a split too. | held: storms |
| 64 | Running workflows keep their home, and their ids, through a split. | held: splits, storms |
| 65 | A drained machine can be switched off; no restart waits for a decommissioned one. | held: founders, storms |
| 66 | A rolling restart waits for each machine to catch up, and stops if one does not return. | held: storms, and the script of a node that does not answer |
| 67 | On SIGTERM a node hands over, finishes its calls and requests, and stops within 4 s. | **broken** as saved, by choice: a stop waits for its calls and flushes, and took 12 s at a flush of 1 s (failure 5): [planned-stop-closes-calls](bugs/planned-stop-closes-calls.md). No call was closed |
| 68 | A backup is one consistent state, with all that was acknowledged before it began. | held: backup, storms, a row of over 10 MiB |
| 69 | A backup refuses and rolls back nothing; one that fails removes its folder. | held: storms, a full disk |
| 70 | Restore checks the whole backup first; a refusal changes nothing. | held |
| 71 | After a restore, ended runs keep their outcomes, running ones go on, no listed charge is repeated, and no id is reissued. | held: backup, storms, four restores in a row. But see [restore-other-charge](bugs/restore-other-charge.md) |
| 72 | A step is carried out once, atomically; crashes never reach the code. | held: storms |
| 73 | A failed or cancelled run runs its undos. | held: storms, also of random programs |
| 74 | Starting an id again joins its run; a different input gets 409. | held: storms |
| 75 | `wait=false` answers only once the start is durable; an outcome never changes. | held: storms |
| 76 | A signal acknowledged `durable` is never lost, and is taken once for each id. | held: storms |
| 77 | A timer fires once, within 50 ms by the leader's clock, across restarts; `now` never goes back. | held: none was early or lost; 1,000 timers in a calm cluster were 3 ms late at the median, and 49.8 ms at most |
| 78 | A race has the same winner in every replay. | held: storms, also of random programs |
| 79 | A child is started once, and a replayed parent finds it. | held: storms of random programs, whose children other runs and clients joined |
| 80 | Cancelling fails waits and steps not yet begun, and never cuts a chain. | held: storms |
| 81 | `kill` ends a run in any state, lists what is in doubt and not undone, and keeps its id. | held: storms, odd ids. But see [call-after-kill](bugs/call-after-kill.md) |
| 82 | Queries are durable, fresh reads. | held: storms |
| 83 | An effect's `call` runs at most once; an idempotent one keeps its key. | held: storms of clocks and upgrades, a restore |
| 84 | A panic harms only its own run or request. | held: panics in steps, effects, workflows and routes |
| 85 | No change of code makes a step or call happen twice; a run that no longer fits is paused. | held: three storms of upgrades |
| 86 | An outcome is kept for its retention, through any clock jump. | held: an hour's retention on clocks at 40 times, with jumps and faults; not the seven days |
| 87 | A run, step or request past a limit fails or is refused as listed, and harms no other. | held: the listed limits. But see [many-items](bugs/many-items.md), [large-child-fills-tiers](bugs/large-child-fills-tiers.md), and the slow children below |
| 88 | Takes that fit do not depend on each other. | held |
| 89 | A value that JSON would lose is refused; the listed changes of type are safe. | **broken** for one odd type (failure 5): [skipped-field-comes-back](bugs/skipped-field-comes-back.md). The changes of type held |
| 90 | `transfers` makes and loses no money; `pipeline` counts each event once, in order. | held: storms |
| 91 | No token or a wrong one gets 401; the client's gets 403 on the operator's routes. | held: rules |
| 92 | A link needs the secret, and with TLS a certificate for its own address. | held: rules, a certificate without the secret, a secret without a certificate, an expired one |
| 93 | Secrets have mode 600, folders 700; none is in a log or on a command line. | held: rules |
| 94 | No name from a file, backup or peer leads out of its folder. | held for files and backups; a peer not checked |
| 95 | A flood by strangers leaves open links and proved clients alone. | held: seven floods, at the ingress and at the port for links |
| 96 | Handshakes, frames, heads, bodies and idle connections are limited as listed. | held for heads, bodies, chains of certificates and idle connections. The counts of frames, streams and connections not checked |
| 97 | Hostile bytes cause no panic, and take under 32 MiB. | half: 16,000 mangled requests and handshakes caused no panic; their memory was not measured |
| 98 | After a 4xx nothing has changed; a 404 means that no workflow has the id. | held: storms, and the scripts of a refused signal and a killed checkout |
| 99 | In an overload, a client that has tried the same id for 3 s gets in ahead of newer ones. | **broken** (failure 5): [seniority](bugs/seniority.md) |
| 100 | A dead outside holds up no other, and a call ends at its `time_limit`. | held |
| 101 | No attempt of an idempotent effect begins after its `deadline`. | held |
| 102 | Memory and restart time follow the work in flight. | **broken** (known, not rerun): [runs-that-grow](bugs/runs-that-grow.md), [store-falls-behind](bugs/store-falls-behind.md). Held for one slow store |
| 103 | A node with a stuck thread loses its leaders, and can be restarted. | held: stuck shard and call threads |
| 104 | A client with a token cannot stop the cluster. | held against costly input and poisonous runs. But see [runs-that-grow](bugs/runs-that-grow.md), [poisonous-run](bugs/poisonous-run.md) |

## After the last fixes

These ran at 19b1b25, on a host with little else to do. They are a part of the check, and not all of it.

| run | result |
|---|---|
| `peak-crashes` at 30,000 a second | Passed: 593,532 checkouts through seven faults, one of them a kill of everything. 1,073 payments (0.2%) were unresolved. |
| `bad-link-six`, `overload-six` and `overload-room` | Passed, once each. Each had failed once on a crowded host since A. Those failures were not traced. |
| The 20 original reproductions of lost data and wrong answers | 16 passed. **Four could not be set up.** |

Those four begin by emptying every node's data folder, and expect a new cluster. That [now halts](bugs/own-folders-away.md). With `had-data/` removed too, three of them
passed. The fourth, of an unreadable sector, was cut off by a time limit before its end. The stories that were made from all four pass.

At c1bef02, seed 505 of the sweep of lasting faults on grown clusters failed. That was [a hang](bugs/best-log-behind-a-cut.md), and is mended.
