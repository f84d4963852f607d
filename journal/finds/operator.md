# Backup, restore, upgrade, growth and the commands

Against commit 6fd6bd7e, worst first. Each script runs the unchanged programs in namespaces of their own, and needs `TIDEWATER_SOURCE`, `TIDEWATER_BIN`,
`TIDEWATER_OLD_BIN` and `CARGO_TARGET_DIR`. It exits with 1 if the bug shows, 0 if the product did right, and 2 if it could not be set up. `--control` leaves the trigger out.
`lab.py` has the clusters and a bank that logs every call. `worker.py` is the application, on the Python SDK.

## new_service_cannot_be_listed (wrong)

- **Promise.** docs/operating/backup.md, "The list": "A workflow or an effect that the backup does not know. If it was deployed since, give `--new-workflows`."
- **Trigger.** A worker adds a service after the backup, and one of its runs charges.
- **Expected** the list to be taken. **Got** a refusal that asks for `--new-workflows`, which was given. The only restore left is without that list, and the run then charges a second time.
- **Repeats** 3 times of 3. The control adds the service before the backup, and charges once.
- **Cause.** `crates/protocol/src/backup/restore.rs:87-90` needs the service in the layout. `crates/tidewater/src/operator/backup/restore.rs:184` adds only the services that are linked into the build, and so does `cluster/file/draft.rs:49`.
- **Fix.** With `--new-workflows`, add each listed service that the layout lacks, empty, before the id's mark is worked out. `new_services` (`cluster/plan.rs:250`) must not then take it for a linked service that has gone missing.

## new_call_takes_listed_key (wrong)

- **Promise.** docs/operating/backup.md, "No charge is sent again": "A step *may be* a listed call if it has that line's identity, or if the line has none", and a step that is not listed "is called".
- **Trigger.** A line has the identity `{"invoice": "march"}`. After the restore the run makes a new idempotent payment of the same sum, whose optional `invoice` is null.
- **Expected** two payments. **Got** one: the new call went out under March's key, the bank dropped it as a repeat, and the run succeeded with "approved".
- **Repeats** 3 times of 3. The control's second invoice is `april`, and both are paid.
- **Cause.** `crates/protocol/src/backup/terms.rs:120-129` takes a field that is null, absent or of another type for a typing error, so the line still covers the step. Line 270 then treats "cannot be ruled out" as "is this very call". An input that is another variant of an enum takes the same path, and an at-most-once step is resolved, and so closed (both read, not run).
- **Fix.** Give `Listing::Same` only if the identity is a part of the input. A step that is merely not ruled out should get `OtherTerms`, and no key.

## whole_log_replays_old_refusals (wrong)

- **Promise.** docs/operating/backup.md, "The list": "With identities, calls from before the backup do no harm, so the external system's whole log will do."
- **Trigger.** An idempotent payment is declined before the backup. It is tried again after it, with the same input and a new key, as `flow.retry` also does, and is taken. The list has both tries.
- **Expected** success, or at least doubt. **Got** a clean failure, "declined", although the customer has paid.
- **Repeats** 3 times of 3. The control lists only the second try, and succeeds.
- **Cause.** `crates/protocol/src/backup/terms.rs:245-249` picks the first line that covers the step, and so the old key, whose refusal the bank repeats. `reckoning.rs:106-107` then lets the step from before the backup account for the line that was really missed.
- **Fix.** Use up each line whose key belongs to a step that had ended in the backup: a key begins with its run and its step. Where that cannot be told, covering lines with different keys must fail the step in doubt.

## schedule_runs_again_after_restore (wrong)

- **Promise.** docs/coding/schedules.md, "Operating": "After a restore, the times since the backup count as missed." docs/operating/backup.md: a schedule runs again "the times that its rule for missed ones picks".
- **Trigger.** A schedule has `--missed skip`, which picks none, so its runs are not listed. The restored cluster is up within a minute of the last of them. (K19 in known.md is the default rule, `latest`. Here the operator has opted out.)
- **Expected** no second run. **Got** 0 times missed, and four times run and charged twice.
- **Repeats** 3 times of 3. The control waits 62 s, and all count as missed.
- **Cause.** `sdks/rust/src/application/built_in/schedules/rules.rs:89` knows nothing of a restore, so the last 60 s are simply due. Runs that were queued in the backup also start again, whatever the rule (read, not run).
- **Fix.** Tell the timer's first `advance` after a restore to use no grace. Or have the guide say that every scheduled run since the backup must be listed, whatever the rule.

## old_restores_list_is_not_checked (wrong)

- **Promise.** docs/operating/backup.md: "A run that ends without having come to a listed call fails in doubt". CHANGELOG.md, "Restoring": "Runs that the old build has restored stay in doubt."
- **Trigger.** Release 6f4629af restores Skylark with a full line for a charge. The cluster is upgraded. The checkout is sent again, and its flight has sold out.
- **Expected** `in_doubt`. **Got** a clean `failed`, `sold_out`, with the card charged.
- **Repeats** 3 times of 3. In the control this release restores the same backup and list, and gives `in_doubt`.
- **Cause.** `crates/protocol/src/backup/terms.rs:85` reads the old lines as `Line::Lasting`, which `calls()` (line 178) and so `Reckoning::unasked` pass over.
- **Fix.** In `Reckoning::check`, count a lasting line that has an input as owed, if the run has never reached its effect.

## unrestored_shard_starts_empty (wrong)

- **Promise.** docs/operating/backup.md, "Restoring": "The new id also says which shards the backup had, and those never start empty. A shard whose machines were not restored waits".
- **Trigger.** The services are a worker's. The file has the restore's id, but `up` is run on folders that were not restored, and then `init`. The worker has gained a service since the backup.
- **Expected** retryable errors. **Got** "The cluster is founded, and serves", a service of the backup that serves from empty shards, and 404 for an order that the backup has.
- **Repeats** 3 times of 3. The control's worker has no new service, and the order gets 503, though `init` reports success there too.
- **Cause.** `crates/protocol/src/settings.rs:79` guards the first so many shard ids. A draft has none of a worker's services, so they get ids in the order in which they come.
- **Fix.** Have `init` refuse to found a draft whose id has a restore's mark.

## second_restore_repeats_codes (wrong)

- **Promise.** docs/operating/backup.md, "Restoring": the new cluster has "its own identity", and "its incarnations start in a fresh range, so run ids, and booking codes made from them, are not given out again".
- **Trigger.** One backup is restored more than once with one cluster file and the same lists, as when the restored cluster is lost too. It is rare: about one chance in a thousand for each home and each pair of restores.
- **Expected** different codes. **Got** the same cluster id every time, and one booking code for two different checkouts. Idempotency keys are made from run ids too.
- **Repeats** 3 times of 3, with 48 homes and up to 24 restores. The control changes the file's `id` each time.
- **Cause.** `crates/tidewater/src/operator/backup/restore.rs:201-205` makes the id's mark from the backup and the lists alone, and accepts an id that has it already. `crates/protocol/src/backup/restore.rs:58` takes the range from that id. Only the recovery's random skip of some hundreds differs.
- **Fix.** Let the first election after a restore skip a random number of incarnations from a wide range, as a new shard's does.

## whole_log_fails_successor (wrong)

- **Promise.** docs/operating/backup.md, "The list": "With identities, calls from before the backup do no harm".
- **Trigger.** A run charges, the backup is made, and the run then uses `continue_as` for the first time. The list has that charge.
- **Expected** success. **Got** a failure in doubt, "not asked about since", with nothing amiss. Under load it also hit 8 of 432 runs whose list began only when `backup` was started.
- **Repeats** 3 times of 3. The control leaves the earlier call out.
- **Cause.** `crates/protocol/src/backup/reckoning.rs:107` keeps all of an effect's lines as owed if they outnumber the earlier steps. `hand_over` (line 121) passes them on without that count, so the successor owes one that it can never meet.
- **Fix.** Hand the successor each effect's count of steps from before the backup.

## backup_hangs_on_frozen_node (hang)

- **Promise.** docs/operating/backup.md, "Making a backup": "Run it on any of the cluster's machines, while the cluster serves."
- **Trigger.** The node that the command tries first is frozen: the machine's own, or node-0 on one host. The other two lead every shard and serve.
- **Expected** a backup of 20 shards and 4 KB. **Got** none in 150 s. One run was left for 15 minutes, and began again four times, each time at the same shard. Each try holds every shard, and it would make 100.
- **Repeats** 3 times of 3. The control freezes the last node, and takes a second.
- **Cause.** `crates/tidewater/src/remote.rs:93` begins every request at the first ingress, and waits out its timeout. `operator/backup/fetch.rs:80` renews the captures one by one, so a round takes longer than the minute for which a leader keeps one. Every other command pays the same wait for each request.
- **Fix.** Have `Remote` begin with the ingress that last answered.

## old_restore_never_starts (hang)

- **Promise.** CHANGELOG.md: "Existing data folders and backups open as they are", and of `init`: "On one host `up` does that for a new or restored folder".
- **Trigger.** Release 6f4629af restores on one host, and this release is the first to run `up` on the folder.
- **Expected** a cluster. **Got** no leader for any shard. `init` mends it, but `status` says not to run that if the cluster "has served before".
- **Repeats** 3 times of 3. In the control the old release starts and stops the folder first.
- **Cause.** `crates/tidewater/src/cluster/plan.rs:110` takes `is_unconfirmed: false` for founded. The old release writes false for every cluster on one host.
- **Fix.** Give a local plan of format 4 the stage `Restored` if its id has a restore's mark and no node has ever run in the folder.

## empty_backup_cuts_retention (promise)

- **Promise.** docs/operating/starting.md, "On several machines": "the retention stays as it last was, after a restore too". docs/coding/workflows.md, "Retention": "at least seven days".
- **Trigger.** A `tidewater` cluster is backed up before its first worker has connected, and that backup is restored.
- **Expected** 168 hours. **Got** 1 hour, with no warning, and every later `up` inherits it. An id that is sent again after that runs again. The script reads the leaders' own figure, and does not wait for the hour.
- **Repeats** 3 times of 3. The control connects a worker first.
- **Cause.** `crates/tidewater/src/operator/backup/restore.rs:95-98`: with no shard the longest retention is 0, which is raised to the least that is allowed.
- **Fix.** Set no retention if the backup has no shard. To keep one that was given, save it in the manifest.

## listed_run_cannot_retry_forever (promise)

- **Promise.** docs/coding/workflows.md: "`Retry::forever()` has no last attempt, and a step's refusals never fill the journal."
- **Trigger.** A run has a line on a restore's list, and has used it up. It then retries a plain handler without end. The script pauses 1 ms between tries; the default pauses would take days.
- **Expected** the run to wait for stock. **Got** a failure, "a journal may have 10000 lines", after its charge.
- **Repeats** 3 times of 3. The control's id is not listed, and it ships after 140 s of tries.
- **Cause.** `crates/protocol/src/shard/workflows/sending.rs:105` turns retries in place off for every step of a run that has any line, for the rest of its life. Line 104 does the same for a bare id, and for a run that the old release restored.
- **Fix.** Turn them off only for a chain with an effect that has a line outstanding, or that is in doubt.

## deploy_check_misses_workers_runs (promise)

- **Promise.** docs/coding/workflows.md, "Sleeping runs": "run `workflows list --state paused` after a deploy. That search replays every sleeping run". docs/operating/history.md says the same. docs/operating/workers.md says that such a run pauses only when it wakes, but not that the search is blind to it.
- **Trigger.** Runs of a worker's workflow sleep, and a build that does not fit them is deployed.
- **Expected** those runs. **Got** "No run was found" and exit 0, with 10 sleepers or 1,500, and even with no worker connected. All 10 paused when they woke.
- **Repeats** 3 times of 3. The control wakes them first, and the search finds all.
- **Cause.** `crates/protocol/src/shard/workflows/listing.rs:108` replays inside the node (`replay.rs:91`), and never asks a worker.
- **Fix.** With `check_sleepers`, reload a remote run and send it to a worker. At the least, have the command fail and name the workflows that it could not check.

## repeated_restart_stops_two (promise)

- **Promise.** docs/operating/growing.md: `restart --rolling` "restarts one machine after another", and "a command can be interrupted and run again". docs/operating/starting.md, "Load balancers": it "fails no request".
- **Trigger.** The command is interrupted while m1 gives its 5 s of notice, the default off loopback, and is run again. A slow outside call makes that window longer.
- **Expected** one machine at a time. **Got** m0 and m1 stopping together, and a 503 after 5 s for each of 12 clients. In some runs every shard lost its leader. No rollback was seen.
- **Repeats** 3 times of 3. The control runs the command once, and no request fails.
- **Cause.** `crates/tidewater/src/operator/reshape/restart.rs:31-36` takes a node that is leaving for a replica that has caught up. Two operators' `restart --machine` take the same path (read, not run).
- **Fix.** Report that a node is leaving, and have `wait_until_spared` wait for any such node on another machine.

## commands_believe_cut_off_node (promise)

- **Promise.** docs/operating/backup.md, "Making a backup": it exits with 3 if "some shard has no leader". docs/operating/growing.md: a command "exits with 3 if nothing moves forward", and "names any node that is unhealthy".
- **Trigger.** The node that the commands try first cannot reach its peers. The commands reach all four ingresses, and the other three serve.
- **Expected** a backup, and a drain of that machine. **Got** no backup, for "greeter/0 has no leader". `drain m0` moved every replica, reported "0 of 5", named the three healthy nodes as unwell, and exited with 3. `status` blames the same three.
- **Repeats** 3 times of 3. The control cuts the last node off, and both succeed.
- **Cause.** `crates/tidewater/src/remote.rs:95-106` takes the first 200 or 422 as the cluster's word. A node that reaches nobody gives both from its own view (`http/operator/backup.rs:43`).
- **Fix.** When an ingress sees no leader, ask the others, and go on with the one that sees most.

## undrain_after_grow_does_nothing (promise)

- **Promise.** docs/operating/growing.md: `undrain` "lets a drained machine hold replicas again, unless a `[[growth]]` section names it in `without`".
- **Trigger.** On one host, where there is no such section: `drain m3`, `grow --shards 5`, `undrain m3`.
- **Expected** replicas on m3. **Got** exit 0, "11 of 11", and none. `grow --machines 4` also succeeds and changes nothing.
- **Repeats** 3 times of 3. The control does not grow, and m3 gets its six back.
- **Cause.** `crates/tidewater/src/operator/reshape/grow.rs:85` leaves drained machines out of the layout unasked, and `drain.rs:42-46` only rebalances.
- **Fix.** On one host, have `undrain` propose a growth that no longer leaves the machine out.

## damaged_base_fails_backup (promise)

- **Promise.** docs/operating/backup.md, "Only what is new", of the base's files: "If one is missing or damaged, it warns, and takes those rows from the cluster."
- **Trigger.** One bit of the base's `manifest.json` is wrong.
- **Expected** a warning and a whole backup. **Got** exit 1, no backup, and advice to "restore from another copy". A nightly job that builds on its newest backup would fail every night.
- **Repeats** 3 times of 3. The control damages a shard's file, and succeeds.
- **Cause.** `crates/tidewater/src/operator/backup/draft.rs:40` does not pass the manifest through `if_sound`.
- **Fix.** Do so for a damaged manifest.

## Found here too

`grow` gives new shards to a dead machine that still has its seat in a coordinator of five, and `backup` then fails (run once, with a control of four machines).
That is `grow-onto-a-dead-machine` in [replication](replication.md), so it has no script here.

## What held

- **Skylark under load,** with 40 clients, through splits from 1 shard to 4, a fourth machine, a killed node and a rolling restart, while backups were made one on top of another. One run began on release 6f4629af and was upgraded midway.
  14,244 checkouts and 40 backups. 12 restores of 10 of those, some from the middle of a split and some by the old release, with the gateway's whole log.
  Every checkout that was answered before its backup was there, the books balanced, and 2,400 that were sent again kept their outcomes. None was charged twice.
- **A Python worker under load:** 432 runs with children, a limit, sleeps, `continue_as` and both kinds of effect, through a split and a rolling restart. No call was closed, and nothing was rolled back.
  Six restores, each followed by a split and a killed node, repeated no call. The only fault was whole_log_fails_successor.
- **The upgrade with a cluster file:** five machines after two growths and a decommission, and then `finish-upgrade`, a rolling restart, an emptied folder, a split, and a backup on the old release's base.
  Also with DNS names and TLS. The old release refuses a new backup.
- **Restores of other layouts:** ten, with zones, dedicated nodes and five replicas, onto 3 to 6 machines. Three more with a file that had grown since the backup or left a machine out. A list of 400,000 lines took seconds.
- A drain outlasts a rolling restart and a full stop. A broken build stops `restart --rolling` at the first machine, and a good one then goes through. `up` adds a service beside a decommissioned machine.
  A backup succeeds while a node's data folder is gone. A split, a restart and a stop all end while calls wait for an absent worker.

## Reports that did not reproduce

All six named reports reproduce. But empty_backup_cuts_retention was described as deleting a good backup, and it does not: no command expires backups. It cuts the retention of ended runs.

## Leads not followed

- `grow` accepts more shards than the nodes' limit on open files allows. With a hard limit of 1,024, a cluster grew to 257 shards and served, but a node that was then restarted did not start again (seen once). The guide asks for 65,536.
- If one machine of a `tidewater` cluster is not restored, `init` and `status` call it silent although it is up, and its own `up` says to run `init` (seen once).
- With `--config`, a restored cluster has the file's secret, so the old file gives it the old cluster's. The guide says that it has its own.
- `Layout::moved_to` takes the build's own runtime version. A restore onto other machines by the next release may so finish an upgrade unasked.
- The check for "an effect that no list names" knows only the backup's effects, and not those of the build that restores.
- With the whole log, a parent whose child called before the backup should fail in doubt where it would have failed cleanly. An id that is used again after its retention would be resolved on its first charge.
- Not tried: S3, large backups, a hold of 500 ms against slow links or slow handlers, a power cut just after `backup` or `restore`, and a rolling upgrade to a next release.
