# The core under strain

An independent test of commit e8416c4f, with TLS, zones, five replicas, disks that fill, hang or slow down, cold rows, overload, and tokens that are rotated.
**Nothing lost confirmed data or charged twice.** Paths under "Cause" begin at `crates/`, and the causes are from reading. Every control passes. No case was run on `6fd6bd7e`.
The scripts in `storage` run Skylark, by setting `DEPOT` themselves.

## 1. A revocation counts answers that were given before it

- **Kind:** security.
- **Promise:** P273. docs/operating/security.md: "Revoking returns once every node that answers refuses the token, and names the others."
- **Trigger:** one machine of six is dead, so every poll of the nodes lasts a second. During a scrape of `/metrics`, two more are cut off, and a token is revoked at the scraped ingress.
- **Got:** 200, naming only the dead node. A node that was not named then started new checkouts with the revoked token, 14 of 20 in the first run. 4 of 4. Without the scrape it passes.
- **Cause:** `silent_nodes` (`tidewater/src/http/operator/tokens.rs`) relies on the layout going ahead of its question. But `join_census` (`node/src/driver/mod.rs`) asks nothing if a poll is under way, and shares that poll's earlier answers.
  By reading, the console or another revocation does as well as a scrape. Answers name no poll either, so a late one counts, and so do those that a node short of space sends unasked.
- **Fix:** have each answer give its layout's version.
- **Line,** in `record`: `revoke_trusts_old_answers	security	revoke_trusts_old_answers.py	40`

## 2. On one host, a node that is paused during a change of tokens stops the whole cluster

- **Kind:** hang.
- **Promise:** P26 and P74: with one machine down every request ends, and a paused leader stops its shard for 2 s at most.
- **Trigger:** `skylark up --dir DIR`. One node gets SIGSTOP while it saves a new layout, and another then learns of that layout, here by `tokens list`.
- **Got:** a checkout got no answer but 503 from the other two for the 25 s of the pause, and ended after SIGCONT. 4 of 4. An earlier form, which tried only one such pause, showed it 4 times of 5, twice by the fifth pause.
- **Cause:** `save_founded` (`tidewater/src/cluster`) takes `plan.lock`, which all nodes of one `DIR` share, with no time limit. `adopt` (`node/src/driver/growing.rs`) calls it on the main thread. By reading, a new manifest or a growth does the same.
- **Line,** in `record`: `paused_node_holds_plan_lock	hang	paused_node_holds_plan_lock.py	40`

## 3. A disk that hangs stops its node by way of the text log, and its calls are closed

- **Kind:** promise.
- **Promise:** P75, P87 and P313: a leader whose disk hangs hands over, and goes on meanwhile; a handover closes no call.
- **Trigger:** one fault, in the default layout of `DIR`. The file system of `payment`'s leader is frozen while ten charges take 9 s to reach the gateway.
- **Got:** all ten fail as `payment_unresolved`, and that node's ingress gives 503. 4 of 4. With `logs/` on another disk, all ten are confirmed, and the ingress serves. [The test of storage](storage.md) had seen the 503, but not the closed calls.
- **Cause:** the main thread writes each line of the log itself (`events::record`, from `carry_out` in `node/src/driver/mod.rs`). It blocks, answers no inquiry, and after 4 s the successor resolves the calls. The control moves all of `DIR` but `nodes/` off that disk, so that the log is to blame is inferred.
- **Line,** in `storage`: `log_waits_for_disk	promise	token_change_waits_for_disk.py --log	20`

## 4. A change of tokens stops a node whose disk hangs, and its calls are closed

- **Kind:** promise. **Promise:** as in 3.
- **Trigger:** as in 3, with only the data folder frozen. After the handover, a token is created at another node.
- **Got:** all ten fail as `payment_unresolved`. 4 of 4. With no new token, all are confirmed.
- **Cause:** `adopt` (`node/src/driver/growing.rs`) writes two files, with four syncs, on the main thread. Saving on another thread would mend 2 as well.
- **Line,** in `storage`: `token_change_waits_for_disk	promise	token_change_waits_for_disk.py	20`

## 5. An emptied machine gives 401 for a valid token

- **Kind:** wrong.
- **Promise:** P31 and P270. docs/operating/security.md: for a token that it has not heard of, a node "answers 503" if the coordinator is silent.
- **Trigger:** a token is created, and the cluster later grows by its file. A machine starts with an empty `DIR` while it reaches no other.
- **Got:** 401 there, and 200 elsewhere. 4 of 4. Without the growth it is 503.
- **Cause:** the draft layout gets its version from the file's growths, and has no tokens. `is_ahead` and `stored` (`tidewater/src/http/token.rs`) take any id up to that version for known, and so for revoked. So it strikes tokens whose id is at most the draft's version.
- **Fix:** answer 503 until the node knows that its cluster is founded.
- **Line,** in `record`: `emptied_machine_refuses_token	wrong	emptied_machine_refuses_token.py	20`

## 6. Beside one very slow disk, one restart leaves shards with no leader for minutes

- **Kind:** hang.
- **Promise:** docs/concepts/guarantees.md, "What stalls", has no such wait: all three replicas are up. docs/operating/runbook.md says that for a slow disk the cluster moves its leaders. No page gives a time limit for this case, so it may be judged a gap in the manual.
- **Trigger:** one disk of three takes 15 s for each sync. Another machine is killed 25 s later, and started at once.
- **Got:** 8 and 9 of 21 shards had no leader after 150 s. 2 of 2. In runs with 11 shards, all had leaders after 7 s with syncs of 1.5 s, 17 s with 4, and 85 s with 8. With 13 and 15 s, one and two had none after 200 s.
  `override --all` then mended the first, and exited with 1 for the second. With five replicas all served after 2 s.
- **Cause:** a flush under 20 s never counts as hung, so `suspend_if_due` (`protocol/src/replication/membership/suspension.rs`) leaves the vote. `next_span` (`recovery/election.rs`) stops at 19 s, and each new election voids the grants on their way.
- **Line,** in `record`: `slow_disk_outlasts_elections	hang	slow_disk_outlasts_elections.py	185`. It takes three minutes while the bug shows.

## 7. Room that is made behind one cut link is not heard of

- **Kind:** hang.
- **Promise:** P208, new workflows are accepted within a second of there being room; P80, work goes round one cut link.
- **Trigger:** two disks of three are short. The link between one of them and the home's leader is cut, and room is then made on that one.
- **Got:** 503, "the cluster's disks are nearly full", for the 25 s that it was tried. 4 of 4.
- **Cause:** `mind_disk_space` (`node/src/driver/space.rs`) keeps a node as short until it answers `AskCounters`, which is never relayed.
- **Line,** in `storage`: `room_unheard_behind_a_cut	hang	room_unheard_behind_a_cut.py	35`

## 8. A certificate that is renewed while the disk is full is not taken up afterwards

- **Kind:** promise. **Promise:** P276, renewed certificates are used within seconds.
- **Trigger:** `DIR`'s disk is full for a few seconds, just as sound certificates are handed out.
- **Got:** one warning, and still the old certificate 20 s after there was room and all had caught up. 4 of 4.
- **Cause:** `Renewal::watch` (`tidewater/src/cluster/renewal.rs`) notes the files as seen before it copies them, and tries again only when they change. So the old one stays until a restart, even past its expiry.
- **Line,** in `storage`: `renewal_lost_on_full_disk	promise	renewal_lost_on_full_disk.py	35`

## 9. An abandon takes back steps that the history showed as succeeded

- **Kind:** promise, minor. A storm found it.
- **Promise:** P129 and P183, as the storms' checker reads them: a history takes back no step. docs/coding/stopping.md does advise a plain kill first, which is the control.
- **Trigger:** no fault of a node. A chain's later step has had an unclear call, and the run gets `kill --abandon`.
- **Got:** step 0 goes from `succeeded` to `in_doubt`, "may still happen". Its undo is owed only "if" it happened. 4 of 4.
- **Cause:** `note_attempts` (`protocol/src/history/reading.rs`) infers that the steps before a call have succeeded. `end_killed_run` (`shard/workflows/killing.rs`) goes by answered recalls alone, and its lines overwrite that.
- **Line,** in `record`: `abandon_takes_back_steps	promise	abandon_takes_back_steps.py	15`

## 10. `cluster.json` keeps a dead pid after a restart on a full disk

- **Kind:** promise, minor. **Promise:** P16. The contract: "When `up` restarts a node itself, it rewrites `pid`."
- **Trigger:** a node is killed while `DIR`'s disk is full. Room is then made.
- **Got:** one warning, and still the killed process's pid 15 s after the node had caught up. 4 of 4.
- **Cause:** `Supervisor::run` (`tidewater/src/up/supervisor.rs`) does not try a failed `publish` again.
- **Line,** in `storage`: `dead_pid_after_full_disk	promise	dead_pid_after_full_disk.py	25`

## What held

`record/storm.py` was given TLS, zones, an ext4 image for each machine, tables that are dropped from the page cache, and tokens that are rotated. Its new faults are disks that fill or freeze, power cuts that lose the page cache, and faults of a whole zone.
The records were judged by `storm_check.py`, unchanged, with new rules beside it for tokens, `caught_up` and the leader zone. Those new rules were not tried on forged records.

- **23 runs, 296 random faults, 612,650 requests, 2.5 million cases of the rules.** No loss, second charge, stale read, changed outcome, wrong book, panic or exit of a node.
- Five runs failed. One showed find 9, one the stall of find 6, and two the known `history_lacks_cancellation`. One started a second `up` by its own mistake, and passed once that was mended.
- **Tokens:** 435 limited ones, and 4,266 probes. None that was valid got 401, and none that was revoked was served by a node that had not been named.
- **Overload:** three storms ran beside `skylark load` at 4,000 to 7,000 a second, one with a surge of 20,000, with clients that never give up. Their books balanced too.
- **P46:** 669 entries for shards with a dead or paused replica, of which none was `caught_up`.
- **P18, P245 and P248:** in five runs the leader zone stayed cut off, deaf, frozen or full while the other machines restarted in turn. Each restart cost 6 s at most, and the leaders went back evenly.

## Leads

- By find 4's cause, a change of tokens stalls every node at once for four syncs. On disks that are really slow, that may cost elections. `sync_ms` does not slow those syncs.
- By find 3's cause, one stalled log collector may stop every node that has `--no-log-files`.
- Find 7 the other way round: a node behind a cut link is not known to be short, and may be given replicas.
- `/v1/cluster` shares a round under way, as in find 1. An ingress that was paused in one may answer from before the pause.
- `limits` showed 8 to 28 permits held after all runs had ended, in each of four storms of `app`. It may be the known `killed-run-keeps-permit`.
- By reading, `up` exits if it is started on a full disk, and the gauge ignores inodes and quotas.
- Not tried: reads that hang, mixed workers, `--nodes`, overlaps of tokens, a flood over HTTP/1.1, and short memory.
