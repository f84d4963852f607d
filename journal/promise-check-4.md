# The promises, checked a fourth time

Someone who wrote none of the code checked **2077946** against the 104 promises that were listed at a0c8ccc, as [the third check](promise-check-3.md) did.
Every node was a process of its own, and what clients sent and got back was recorded and judged. The verdicts say nothing about a later commit.

**No run within the guarantees lost confirmed data, charged twice, or kept a rolled-back effect.** One small thing is new: a stopped cluster can lose its ports to a newer one (failure 1).

## What was run

What the third check ran, with new seeds: all 57 scenarios of `checks/independent` and its `rules`, the 55 original reproductions, the earlier defects and attacks, the stories of
clocks, retention, upgrades, effects, limits and diverged replicas, 52 storms, and 59 runs of the stranger, which drives Skylark by its contract alone. The stranger had 33 new runs:

- **Faults:** everything frozen and killed as a charge arrives, with one disk then emptied or put back; crashes, pauses and cuts while a bad disk catches up; partitions of many shapes, and all
  cut from all for 65 s; disks emptied in turn with no load; 120,000 checkouts caught up at a flush of 1 s, one flush at a time (20 s); a gateway whose packets vanish for 35 s, or that closes idle connections.
- **Reads among faults:** `held` and prices at every ingress, with writers that hang up; books read slowly; a fight for few seats, rooms and points, after which all that was left had to be for sale.
- **Clients:** 8,500 that took a 202 and left before a kill of everything; pipelined requests; stock set on a flooded HTTP/2 connection.
- **Starts:** `command` or `up` run in the instant of the kill; other flags, or a folder that was moved, linked or copied; a paused `up`; a killed fake gateway; a proxy in the environment; an ordinary user.

**The host was crowded.** The check had six cores of 32, at a load of 40 to 180, with up to five small runs to a core. Most scenarios ran at 300 checkouts a second, and the `peak-` ones at 1,500 at most,
apart from their own floods. So nothing here speaks of 30,000.

## Every run that failed

1. **New: `up` could not resume beside a newer cluster,** which had drawn the same ports while the first was stopped. The chance is one in 704 for each such pair on a host. It says "is in use",
   and nothing is lost. [Its page](bugs/stopped-cluster-loses-ports.md) has a story. It showed by chance among nine clusters, and again with `TIDEWATER_PORT_BLOCK` the same for both.
2. **Over 1% of payments unresolved:** [a known bug](bugs/crashes-leave-many-unresolved.md). Three storms with about a fault a second left 2.3%, 2.6% and 4.0%, and the stranger's crashes during a catch-up, at a flush of 150 ms, 2.3% and 1.9%.
   Two of those storms had passed in the third check, so all three were run with three more seeds, beside 70a113a. That build was over 1% in six runs of nine, and this one in five. Their worst were about a tenth.
3. **[The second restart](bugs/second-restart-waits.md),** in three storms. Also after a clean stop: with one machine cut off, `up` wrote no `cluster.json` until the cut was mended.
4. **`rules`, on one to three cores,** four times, and once at 70a113a. All 1,000 checkouts on one connection were answered, at a flush of 500 ms, but some after 2.3 s where the quickest took 1.1, and it allows twice.
   It passed on six. **It is the home's bound on admission, and not the connection.** That bound follows the cores, and `rules` has one home. On two cores, 130 to 200 of the streams waited for a second round.
   On 1,000 connections of HTTP/1.1, so did 230 to 270. With three homes, all 1,000 streams of one connection ended in one round, within 1.5 s. Each was run twice or more.
   So the streams are served at once, and the wait is [the documented one](../docs/concepts/guarantees.md#what-stalls), in which nobody is refused. The check takes it for a limit on streams, and so is right only with cores enough. It was left as it is.
5. **`bad-link`, `-six` and `-lossy`,** each in its last span alone: 19 to 177 requests were refused or kept for a second. That fits [the audit's load](bugs/bad-link-on-a-crowded-host.md).
   With three cores each, two passed, and `bad-link-six` failed again in that way.
6. **Starved runs.** In `gray-links-large`, 51 checkouts outlasted a lossy machine; it passed with more room. One earlier defect could not be set up, and then passed. Three scenarios were stopped for want of cores, and run later.
   In two of the stranger's runs `skylark load` had not ended after 200 s, for 40 s of load, and its output was not kept. A smaller run ended 39 s after its load.
7. **As in the third check:** two empty disks at once halted for an operator; [two silent machines](bugs/two-silent-machines.md); [the flattened `None`](bugs/skipped-field-comes-back.md); a stop of 13 s at a flush of 1 s;
   and eight scripts that expect the old behaviour, or cannot be set up for that reason.
8. **Three mistakes of the check itself:** a client that allowed every try 20 ms, a user that its namespace lacked, and a pattern that took an expected line for a death.

A gateway that closed connections after 0.3 s of idleness left 1.6% unresolved with no node fault, which the contract allows. At 2 s it left none. The storm that puts back every disk failed, as it must.

## The verdicts

*Held* means that these runs did not break it, and no more. "But see" names a bug that was open or partly mended at 2077946, and breaks that promise in a case that was not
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
| 9 | Killing, pausing, cutting off or restarting a node costs time, never a right answer. | **broken**, in that the time has no end: [second-restart-waits](bugs/second-restart-waits.md) (failure 3). No answer was wrong. But see [four-voters-in-a-line](bugs/four-voters-in-a-line.md) |
| 10 | An old or empty disk catches up before it votes or answers. | held: disks, -large, -tls, storms, the stranger |
| 11 | Data confirmed as saved, or irreplaceable, is never lost. | held: all runs, with one bad disk at a time |
| 12 | 30,000 checkouts/s, 400 instances, 80 machines, p99 under 15 ms to the gateway. | not checked; the README says that it is missed |
| 13 | `up` resumes its folder, restarts dead nodes, rewrites `pid`, and stops all on SIGTERM. | **broken** beside a newer cluster that drew its ports (failure 1): [stopped-cluster-loses-ports](bugs/stopped-cluster-loses-ports.md). Held otherwise: rules, the stranger |
| 14 | Leaders at rest are spread evenly; replicas are on three machines. | held: the independent check; the stranger, on 3 to 80 machines and after faults |
| 15 | `data` may be emptied or put back while a node is down; `command` starts it again. | held for one node at a time: disks, storms, the stranger. **Broken** for two at once (failure 7) |
| 16 | With any one machine down, cut off or wiped, every request still ends. | **broken** if a second node restarts, or all do (failure 3): [second-restart-waits](bugs/second-restart-waits.md). Held for one machine alone, but for one starved run (failure 6) |
| 17 | Within 60 s of the last mend, every checkout has ended and every shard is `caught_up`. | held, but for two empty disks at once (failure 7) |
| 18 | No request and no peer's fault makes a node exit. | held: all runs. But see [runs-that-grow](bugs/runs-that-grow.md), [poisonous-run](bugs/poisonous-run.md) |
| 19 | Any ingress takes any request, over HTTP/1.1 or HTTP/2 with 1,000 streams. | held: the stranger, and rules on six cores. On three or fewer, `rules` takes a wait for admission for a lack of streams (failure 4) |
| 20 | Errors are problem+json; the retryable one is 503 with `Retry-After`. | held: all runs |
| 21 | Reads show only durable state, and every change confirmed before them. | held: all runs. But see [hung-up-order-acts](bugs/hung-up-order-acts.md) |
| 22 | A malformed request gets a 4xx and changes nothing; capacity cannot change. | held: rules |
| 23 | Each price charged was in force during the checkout; each refusal has its stated cause. | held: the independent check, the stranger |
| 24 | A failed checkout has given back seats, points, room and car before it is reported. | held: all runs |
| 25 | A crash alone fails no checkout, but as `payment_unresolved`. | held: the independent check |
| 26 | Node faults leave at most 1% of a run's checkouts unresolved. | **broken** with about a fault a second (failure 2): [crashes-leave-many-unresolved](bugs/crashes-leave-many-unresolved.md). With one fault at a time and a well gateway, 0.6% at most |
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
| 42 | After a power loss a shard starts once its three replicas are back; the coordinator too, with one machine silent at most. | held: founders, storms. But see [two-silent-machines](bugs/two-silent-machines.md) (failure 7) |
| 43 | A slow machine, disk or network loses its leaders; one bad link is gone round. | held: gray-nodes, gray-links, stuck-disk. The three scenarios of a bad link missed their limits, and `bad-link-six` **never passed** (failure 5). But see [excused-for-everything](bugs/excused-for-everything.md) |
| 44 | A machine that hears no other refuses within 0.6 s, from 2.5 s on. | held: stalls, stalls-dedicated |
| 45 | A node dead for 30 s has its replicas rebuilt, if a domain is free. | held: replacement, storms |
| 46 | A node with a failed or full disk logs why, stops serving and keeps trying; a damaged table costs one replica. | held: repairs, corruption, storms with damaged, deleted and unwritable files. But see [unfounded-shard-halts](bugs/unfounded-shard-halts.md) |
| 47 | With the coordinator down, workflows and failovers go on. | held: crashes, silences-dedicated |
| 48 | Only workflows that need a stopped shard wait; their clients get a 503 after about 5 s. | held: stalls, peak-outage, peak-bottleneck |
| 49 | Overload gives waits and retryable errors; a burst that clears in 1 s gets nobody refused. | **broken** (known, not rerun): [cold-start-refused](bugs/cold-start-refused.md), [refusals-outlast-cause](bugs/refusals-outlast-cause.md), [narrow-outside](bugs/narrow-outside.md), [flood-after-outage](bugs/flood-after-outage.md), [slow-outside-refused](bugs/slow-outside-refused.md). Held in all four `overload-` scenarios |
| 50 | A handover closes no call and rolls nothing back. | held: as 27, and planned |
| 51 | A leader voted out closes no call if heard again within 4 s. | held: suspicion, -six |
| 52 | `actions_lost` is never too high. | held: one storm |
| 53 | An override with two sound disks loses nothing, and ends the stall, the coordinator's too. | held: repairs, storms with overrides |
| 54 | `status` names the nodes that a stalled shard waits for; exit codes are 0 to 4 as listed. | held: rules, storms, and commands beside a slow machine |
| 55 | A replica that holds commits that the others lost stops, and keeps them. | held. Its shard stops too (failure 7); both remedies in the guide work |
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
| 67 | On SIGTERM a node hands over, finishes its calls and requests, and stops within 4 s. | **broken** as saved, by choice: a stop waits for its calls and flushes, and took 13 s at a flush of 1 s (failure 7): [planned-stop-closes-calls](bugs/planned-stop-closes-calls.md) |
| 68 | A backup is one consistent state, with all that was acknowledged before it began. | held: backup, storms, a row of over 10 MiB |
| 69 | A backup refuses and rolls back nothing; one that fails removes its folder. | held: storms, a full disk |
| 70 | Restore checks the whole backup first; a refusal changes nothing. | held |
| 71 | After a restore, ended runs keep their outcomes, running ones go on, no listed charge is repeated, and no id is reissued. | held: backup, storms, stories of restores. But see [restore-other-charge](bugs/restore-other-charge.md) |
| 72 | A step is carried out once, atomically; crashes never reach the code. | held: storms |
| 73 | A failed or cancelled run runs its undos. | held: storms, also of random programs. But see [undo-waits-behind-a-crowd](bugs/undo-waits-behind-a-crowd.md) |
| 74 | Starting an id again joins its run; a different input gets 409. | held: storms |
| 75 | `wait=false` answers only once the start is durable; an outcome never changes. | held: storms |
| 76 | A signal acknowledged `durable` is never lost, and is taken once for each id. | held: storms |
| 77 | A timer fires once, within 50 ms by the leader's clock, across restarts; `now` never goes back. | held: none was early or lost; 1,000 timers in a calm cluster were 3 ms late at the median, and 49 ms at most |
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
| 89 | A value that JSON would lose is refused; the listed changes of type are safe. | **broken** for one odd type (failure 7): [skipped-field-comes-back](bugs/skipped-field-comes-back.md). The changes of type held |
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
| 102 | Memory and restart time follow the work in flight. | **broken** (known, not rerun): [runs-that-grow](bugs/runs-that-grow.md), [limits-add-up](bugs/limits-add-up.md). Held for one slow store |
| 103 | A node with a stuck thread loses its leaders, and can be restarted. | held: stuck shard and call threads |
| 104 | A client with a token cannot stop the cluster. | held against costly input and poisonous runs. But see [runs-that-grow](bugs/runs-that-grow.md), [poisonous-run](bugs/poisonous-run.md) |
