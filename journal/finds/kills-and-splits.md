# The operator's tools: kill, drain, grow, override, expiry

Commit 6fd6bd7e. The scripts are in `workflows/`, but for one in `operator/`, with their lines in each `cases.tsv`. `shard/` stands for `crates/protocol/src/shard/`.

## kill_misses_splitting_shard (wrong)
- **Promise** (P129, P130). docs/coding/stopping.md: "Did not happen: Steps that never ran, and never will", "No other call takes effect after the run's end", and a kill waits "through failovers, splits and restarts".
- **Trigger.** No fault. A *paused* run has a chain under way (a slow handler, or a charge that waits for its worker), and is killed while `grow` splits that service, within about one flush of the split's last batch.
- **Expected** no charge. **Got** "Did not happen (2): step 0 `bank/check`, step 1 `bank/charge`", and the at-most-once charge is then made.
- **Repeats** 3 of 3 (1 or 2 of about 25 kills each, flushes of 200 ms). An earlier form with an absent worker showed 2 of 3. The control kills 120 after the split: none is charged.
- **Cause.** A paused run's recall has no key, so it carries the shard's anchor slot (`shard/workflows/killing.rs:204`), which is never frozen (`shard/recall.rs:91`). The parent fences the step and answers `NotDone` with no heirs, after `last_pieces` (`shard/split/pieces.rs:55`) has copied the settled dedup records. The child never gets the fence, and the parent forwards the waiting chain to it.
- **Fix.** In `close_step`, drop a recall with no key while any of the shard's slots is frozen. The home repeats it, and is then told to ask the child too.

## kill_believes_former_owner (wrong)
- **Promise** (P129, P130). docs/coding/stopping.md: "Idempotent calls with no clear answer" are "In doubt, and may still happen"; "Failed" is for steps "by their own result".
- **Trigger.** No fault and no race. A run with over 1,000 journal lines retries a declined payment for ever. The bank's service is split. Any time later a try is taken but its answer is lost, the run pauses, and it is killed.
- **Expected** "In doubt, and may still happen". **Got** "Failed (1): step 1000 `bank/pay` (declined: no funds)", though the customer has paid.
- **Repeats** 3 of 3. The control, with no split, says in doubt.
- **Cause.** A split leaves every dedup record on both sides (`shard/split/pieces.rs:55`), provisional refusals too, which are not final. A paused run asks both. The side that does not own the key finalises its stale refusal (`shard/recall.rs:97`), and `Finding::Failed` outranks the owner's `InDoubt` (`shard/workflows/killing.rs:71`). By reading, an at-most-once call's "not recorded, but the outside answered approved" is hidden in the same way.
- **Fix.** For a recall with no key, rank a finalised provisional refusal below `InDoubt`.

## drained_machine_has_calls (promise)
- **Promise** (P238, P232, P87). docs/operating/growing.md: `drain` "moves every replica off a machine, so that it can be switched off", and "None of it loses or rolls back work".
- **Trigger.** At-most-once calls take some seconds to reach the outside. `drain` exits with 0 (in under a second), and the machine is then switched off hard (SIGKILL). A SIGTERM waits for the calls and closes none (1 run), but the guide does not ask for one.
- **Expected** no cost. **Got** 6 of 12 payments closed by `resolve`: all those that the machine had begun as leader. The worker that makes them is alive throughout.
- **Repeats** 3 of 3. The control kills the drained node after the calls have ended.
- **Cause.** Open calls stay with the former leader (`crates/protocol/src/replication/handover.rs:74`), even after its replica is retired. `drain` looks only at the lists of replicas (`crates/tidewater/src/operator/reshape/drain.rs:21`).
- **Fix.** Report `has_calls_under_way` for each node, and have `drain` and `decommission` wait for a live node's calls to end and be told.

## paused_call_blocks_split (hang)
- **Promise** (P232, P242). docs/operating/growing.md: "Any service can be split", "Each change holds some requests up for a few flushes", and the moving keys wait only "for the slowest outside call under way".
- **Trigger.** No fault. A run is paused because its call fits no worker (its input has a field that the worker lacks, as after a deploy that was taken back). Nothing is with the outside. `grow` splits that service.
- **Expected** the split to end, as it does when no worker is connected at all. **Got** exit 3, with only "bank/1 has got 0 rows from its parent". The cluster goes on trying, and a growth cannot be taken back, so half of the service's keys are frozen again and again: other orders took 4 s, against under 0.1.
- **Repeats** 3 of 3. In the control the runs leave the field out.
- **Cause.** The intent is logged before a worker says `Unfit`. The call then stays open and unsent with no unclear answer, so `Effects::any_on` (`shard/effects/mod.rs:205`) holds for ever. K83 is about calls that are slow but end. By reading, a barred (`Harmful`) call does the same.
- **Fix.** When the slots freeze, withdraw their unsent first calls as `withdraw` does, and pass `NeverCalled` to the child with the last pieces.

## new_machines_cut_retention (promise), in `operator/`
- **Promise** (P202, P126). docs/operating/starting.md: "If neither the file nor a flag gives a retention, the retention stays as it last was… The shards store it, so a machine that is new or has lost its folder does not shorten it."
- **Trigger.** No fault. Three machines have `up --retention-hours 8760`. Three more join by `grow`, with no flag. A worker then adds a service.
- **Expected** 8,760 hours on every shard. **Got** 168 on `gifts/2`, whose replicas are all on the new machines, and 8,760 on `gifts/0` and `gifts/1`. So a third of that service's ids would run and charge again after a week. As in `empty_backup_cuts_retention`, the script reads the leaders' own figures from a backup, and does not wait for the week.
- **Repeats** 3 of 3. The control adds the service before the growth.
- **Cause.** The retention is only in each shard's log and each machine's plan. A new root shard inherits from nobody (`shard/workflows/retention.rs:118`), and a joining machine fetches the layout but not the retention.
- **Fix.** Keep the retention in the layout, or have a joining machine inherit it with the layout.

## search_lists_replaced_child (wrong, minor)
- **Promise** (P186). docs/operating/history.md: `state` finds the runs that are in that state. `Client::runs`: "Each comes once".
- **Trigger.** A parent's id is used again after its retention, while the outcome of its child, which ended later, is still kept. The child runs again, as documented. The hour passes under libfaketime on all nodes, and the clocks are true again before the id is used. It takes about 90 s.
- **Expected** one run, `running`, as `show` says. **Got** two for `id=1` and `state=any`, and `state=succeeded` lists the child whose call is still open. It lasts while the new run is in memory.
- **Repeats** 3 of 3. The control does not use the id again.
- **Cause.** The new child leaves the old ending's row in place (`shard/workflows/children.rs:229`), and `search.rs:77` merges stored and live runs by position, not by key.
- **Fix.** Skip a stored candidate whose key is in `by_key`, or is delegated.

## kill_resolves_answered_call (hang, minor)
- **Promise** (P128). docs/coding/stopping.md: a step that "has run" is closed by "reading its outcome", in "a few flushes". The guides do let a kill wait for an outside that still has one of its steps.
- **Trigger.** A charge is open or unclear when its shard splits, and is then settled as approved. Its chain goes on to a slow step. Later the bank is down, and the run pauses and is killed.
- **Expected** "Happened: `bank/charge`" at once. **Got** `killing` after 20 s, and about 24 more `resolve`s from `bank/1` for the settled charge. `--abandon` is the way out.
- **Repeats** 3 of 3. The control, with no split, ends with no `resolve`.
- **Cause.** That of kill_believes_former_owner: the side that does not own the key keeps a stale intent, and a recall with no key takes it over (`shard/recall.rs:99`).
- **Fix.** Give dedup records their slot, and have each side drop or ignore the other's. That mends both.

## What held
The scripts are in `scratch/`, and are not cases. The storms use the `record` folder's load and checker, unchanged; their only broken rule was the known `history_lacks_cancellation`.
- **Overrides** (`record/override_storm.py`): six storms, 136 rounds of a machine killed, paused or cut off, others restarted, and `override --all`; also twice at once, with a restart or a return in the middle, with the absent disk emptied or old, with `--even-in-doubt`, and with growths. Three and five replicas. In some rounds no shard needed it. Nothing was lost, and every command exited with 0. The harshest left 3% of payments unresolved (K105).
- **Splits** (`record/x_deep.py`, `x_move.py`): 1 to 4 to 7 to 12 shards with drains and 25 faults. And 3 to 24 shards with all three machines replaced, under 1,071 runs with timers, signals, pools, a limiter and a schedule: no rollback, closed call or doubled seat. The latest timer was 1.03 s late. K99 showed.
- **Expiry** (`x_expiry.py`, `x_expiry2.py`), with all clocks at 25 times their speed, through three growths, and once with a node killed every 8 s. Judged by reading their tables. No early expiry was seen. Children of sleeping, paused, joining, refused and continued parents were kept, and used ids ran again once. The second run's timers are not judged, since a restart set its fake clock back.

## Leads
- After the retention, a schedule's `trigger` with a used id answers 200 and runs nothing, since the live timer keeps the child's outcome (2 of 2). By reading, it would run once the timer has continued.
- Expiry reads 64 rows a tick, plus 4 for each new run. Past signals may come faster than that.
- Not tried: overrides with an old disk among the replicas that are up, linked Rust for the kill cases, and expiry in a folder of the old release.
