# Backups and restores

Against commit 40b120d8. The scripts are in `tools/cases/operator`.

## endless_retry_pays_again (wrong: a second payment; NEW with this change, 6fd6bd7e pays once)

- **Promise.** backup.md, "No charge is sent again": an idempotent step that agrees with a listed call "is repeated under the listed key", and tries "are taken in order" (P267).
- **Trigger.** A run whose journal has over 1,000 lines retries a declined payment with `Retry::forever()`. Long retrying gets there by itself. The backup is made meanwhile, and a later try is approved. The list has every try since the backup, with identity and key. No other fault is needed.
- **Expected** one payment. **Got** two, under different keys, and a clean success with no leftovers.
- **Repeats** every time. The control has a short journal, and pays once.
- **Cause.** Tries in place share one position, and their keys differ only in the digest (`effects/mod.rs:265`). `Sender::of` (`backup/keys.rs`) ignores the digest, so all are `EarlierStep`, even those from after the backup. The restored step returns its stored refusal, `Reckoning::note_earlier_step` then uses up *all* lines of that position, and the next try is unlisted.
- **Fix.** A retryable refusal must not use up the lines of a step that may have been tried in place. Leave them for the later tries, in the list's order.

## empty_backup_of_stale_node (loss; 6fd6bd7e has it too)

- **Promise.** backup.md: "everything acknowledged before the command began is in it", and it "exits with 0 only once the backup is whole" (P253, P255).
- **Trigger.** All services are workers', as with the `tidewater` program, and `backup` asks a node whose layout has none of them. There are two ways:
  - `--unmounted`: the machines boot without their volumes, or one does and reaches no other. They wait for `init`, as promised, and the nightly `backup` runs meanwhile.
  - By default: one machine of four has been cut off since before the first worker connected. The other three serve, and `backup` is run on that one.
- **Expected** exit 3. **Got** exit 0, "Saved 0 shards, 0 bytes", and a sound `manifest.json`. `restore` takes it without a warning. A confirmed order then gets 404, and is charged a second time when it is sent again. A job that keeps the last few backups deletes good ones for it.
- **Repeats** every time, both ways. The controls mend the fault before the backup, and have the order.
- **Cause.** `crates/tidewater/src/http/operator/backup.rs`, `capture`: only the leaders' `layout_version` shows that the ingress's layout is current. With no shards, nobody is asked, so `all` holds for a stale layout, and for a draft that was never founded.
- **Fix.** Without a shard, have the coordinator vouch for the layout (`catch_up`), and refuse a draft.

## restored_split_waits_for_worker (hang; 6fd6bd7e has it too)

- **Promise.** backup.md: "Restore into a new folder, and start it", and a capture includes "splits in the middle". workers.md: a worker reads `cluster.json`, or a file made from it.
- **Trigger.** A backup is made while a worker's service with an effect is being split, and a call is under way. No fault is needed.
- **Expected** a cluster. **Got** `up` saying "still waiting: 3 shards are not ready" for as long as it was watched (90 s), and no `cluster.json`. On one host the ports and the secret are new, so no worker can connect by the documented steps, and the split waits for one. `init` waits on the same condition (read, not run).
- **Repeats** every time. The control has no split. It also stopped all four runs of `generations_python.py --split`, whose bank answers at once, within a few restores each.
- **Cause.** A restored intent needs a worker's `resolve`, and the freeze waits for that call, as in paused_call_blocks_split. A filling shard is not `caught_up` (`node/inspection.rs:178`), and `up/readiness.rs` writes `cluster.json` only when every shard is. So the remedy of that known issue, to deploy a worker, is not at hand.
- **Fix.** Do not have `up` or `init` wait for a shard that is only filling: its parent serves its keys.

## random_child_id_charges_again (wrong; 6fd6bd7e has it too)

- **Promise.** backup.md, "No charge is sent again", and "The list": `id` is "the id of the run that made the call. An ancestor's will do, if the external system knows no other."
- **Trigger.** A run that began after the backup starts a child under `flow.uuid()`, and the child charges. The list has that call under the child's id, as the guide prefers, with input and identity. The client sends the run again.
- **Expected** one charge, or doubt. **Got** two charges, and a clean success.
- **Repeats** every time. In the control the child's id follows from the parent's.
- **Cause.** The new run draws another seed, so no run ever has the listed id. The guide warns of random references only in `identity`. An id made from the time or from a step's result would do the same (read, not run).
- **Fix.** In the guide: list such a call under the nearest ancestor whose id comes out the same. No code can find the parent from the child's id.

## second_restore_reorders_tries (wrong; NEW with this change, 6fd6bd7e succeeds)

- **Promise.** backup.md: lines with one identity and different keys "are taken in order if one run and its successors made them all". Here one id made them, with no child.
- **Trigger.** One backup is restored three times, since two restored clusters are lost in turn. A run that began after the backup is declined in the first, and approved in the second. The third restore lists both tries, in order and with keys.
- **Expected** success. **Got** a failure in doubt for a paid run: "Called before the restore, and not asked about since". Nothing is paid twice.
- **Repeats** for half of all pairs of restores; the script picks such a pair, and the control one of the other half. Under load, 10 of 363 runs (`generations_python.py 5 4 --same`).
- **Cause.** `Terms::line_for` orders tries by the run ids in their keys. Each restore draws a random range of incarnations (`Restoration::new`), so a later restore of the same backup may have lower ones.
- **Fix.** Between keys of different ranges, go by the order of the list. Or draw the range above every listed key's.

## unreadable_base_fails_backup (promise; in `tools/cases/storage`; 6fd6bd7e has the same code)

- **Promise.** backup.md, of the base's files: "If one is missing or damaged, it warns, and takes those rows from the cluster" (P257).
- **Trigger.** The file system refuses to read one file of the base. The script damages an ext4 inode; a bad sector's `EIO` takes the same path.
- **Expected** a warning, and a whole backup. **Got** exit 1, "Structure needs cleaning", and no backup. A job that builds on the newest backup fails from then on, while that one cannot be restored either.
- **Repeats** every time. The control deletes the same file.
- **Cause.** `if_sound` in `operator/backup/location.rs` forgives only `NotFound` and a wrong checksum.

## schedule_runs_before_init (promise; 6fd6bd7e runs it too, but did not promise this)

- **Promise.** schedules.md: after a restore "all times until the new cluster begins count as missed... They run only if `missed` is `all`". starting.md: "only `init` begins a cluster".
- **Trigger.** With a cluster file, a time of a schedule with `missed: skip` falls between `up` and `init`, within the last minute. With `latest` any earlier one would do (read, not run).
- **Expected** it to be missed. **Got** a run. That repeats a call only if the old cluster was still running then, against the guide's first step.
- **Repeats** every time. In the control `up` too comes after that time.
- **Cause.** `Plan::settings` reads the clock once, when the node starts.

## spawned_child_hides_charge (wrong; 6fd6bd7e has it too; what is left of K17)

- **Promise.** backup.md: "A run that ends without having come to a listed call fails in doubt", and for `id`, "An ancestor's will do". Where the runtime cannot tell, "a failure is in doubt". CHANGELOG.md: "A restore accounts for every listed call, also with children".
- **Trigger.** A run spawns a child and ends, before the backup. The child charges after it, and the call is listed under the parent's id. After the restore the child takes another course.
- **Expected** one of the two to name the charge. **Got** a clean failure of the child, and the parent's plain success, with the card charged.
- **Repeats** every time. With the line under the child's id, it fails in doubt.
- **Cause.** `Terms::inherit` clears `is_owed` and `is_unsure`, since the listed run answers for the line. One that had ended in the backup never does.
- **Fix.** In `Legacies::hand_down`, mark the lines of an ancestor that is not live as unsure. A success then has them as leftovers, and a failure is in doubt.

## childs_new_refusal_is_replayed (wrong; 6fd6bd7e has it too; the remedy of childs-old-refusal does not help)

- **Promise.** backup.md: "A step that agrees with a line uses that line up", and the run "then calls as usual". known-issues.md advises to "list only the calls since the backup".
- **Trigger.** Each try of a payment is a child. One is declined *after* the backup, and is the list's only line, under the parent's id.
- **Expected** one replayed refusal, and then a real try, which the bank approves. **Got** all four tries sent under the old key, and a failure "declined", in doubt, whose reason wrongly says that the call was "not asked about since". A parent that retries without end would never pay (read, not run).
- **Repeats** every time. With the line under the child's id, the second try is approved.
- **Cause.** `children.rs:372` reports a child's meetings only if it succeeds, so each later child inherits the line afresh. The guide admits that only for the run's final account.
- **Fix.** Bring a failed child's marks home too.

## throttled_replay_pays_again (wrong: a second payment; 6fd6bd7e has it too)

- **Promise.** backup.md, "No charge is sent again" (P267). outside-calls.md allows a retry "for an answer that says that nothing was done", and its example is "the mailbox is busy".
- **Trigger.** A listed payment is repeated under its key. The bank turns that one request away before it looks at the key, as a rate limiter does. A restore's burst of repeats invites that. The effect makes it a retryable refusal, and the run retries.
- **Expected** one payment, or doubt. **Got** two, and a clean success.
- **Repeats** every time. In the control the bank answers the repeat.
- **Cause.** `Terms::meet` uses the line up when the step arrives, whatever the answer, so the next try has a new key. The runtime cannot tell this refusal from the replay of an old one. The same should hold without a restore, for a refusal that follows an unclear attempt (not run).
- **Fix.** In both guides: a refusal that the external system does not keep under the key must be `Unclear`. Or let a line say that its call succeeded.

## identity_with_array_charges_again (wrong: a second charge; 6fd6bd7e has it too)

- **Promise.** backup.md: `identity` has "the fields that tell this call from the run's others"; "Leave out a field that really is null"; `restore` "refuses what it could not compare".
- **Trigger.** The identity has an array of objects, and the list leaves out one of their fields: one that is null, or a time.
- **Expected** a resolve, doubt or a refusal of the list. **Got** an at-most-once call made again. The run then fails in doubt.
- **Repeats** every time. The control lists the null.
- **Cause.** `value::is_part` compares arrays whole, and `has_fields_of` asks only that both be arrays, so the step counts as another call.
- **Fix.** Compare arrays of equal length item by item, in both.

## What held

- **Skylark, lost and restored 60 times in four lines of descent** (`generations.py`), with 55,000 checkouts, killed and paused nodes and workers, splits under way, each backup on the one before, and power cuts during the first start. Three lines began on 6fd6bd7e, two had five replicas in three zones, and two had Rust workers. Restores went onto 3 to 7 machines. No acknowledged outcome changed, nobody was charged twice, and seats, records and codes agreed.
- **A Python application** (`generations_python.py`) with children, chains, permits, signals, sleeps, retries and `continue_as`, through four restores each, with the whole log or the calls since the backup, also from 6fd6bd7e. Its only second charges were of calls that the test's own bank took after the list was made. They stopped once the bank refused a lost cluster.
- **SeaweedFS and folders,** with about 340 MB of live rows of up to 800 KB: seven chained backups under load, with killed and paused commands, killed nodes and splits. Each base was deleted before the restore. Every row was right.
- A leader's table that was flipped, cut short, zeroed or deleted just before a backup. Restores that ran out of space or were killed, and were run again.
- **Cluster files** with new hosts, zones, five replicas, a decommissioned machine, growth before or after the backup, and a service that was added since. Each was followed by an emptied folder, a full stop and a second restore, and all but one by growth. TLS and `--keep-tokens` worked.
- One to four machines that were restored again after they had served: their shards caught up, waited or halted, and none served an old state.
- Schedules with each pair of `missed` and `overlap`, and a rate limit's queue, also from 6fd6bd7e: no time or call was repeated.

## Leads not followed

- A keyless line counts as older if a step from before the backup had its identity and was finally declined. If it is really that of a later try, a run that never comes to it would fail cleanly (`note_earlier_step`).
- A keyless line from before the backup is never used up, so `holds_up` stays true, and an endless retry of that effect should fill the journal.
- `up` on one host may wait for a worker in the same way after a plain crash in the middle of a split.
- A new file with no zones and as many machines as the old cluster counts as describing it, so the old zones stay unseen. `grow` then refuses a machine for having no zone (seen once).
- The id's mark covers neither the build nor `--keep-tokens`. Machines restored by 6fd6bd7e and by this build would have different lines under one log entry.
- Not tried: TypeScript workers, DNS names, S3 over HTTPS, backups of many gigabytes, and a power cut of the backup's own disk.
