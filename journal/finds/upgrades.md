# The rolling upgrade from 6fd6bd7e: finds at 40b120d8

Each find needs both builds, so none shows on 6fd6bd7e alone, and every script needs `TIDEWATER_RELEASE`. Each showed in 3 runs of 3, and its control passed. Only the last needs a fault.
The scripts in `rust/` need the new `upgrade.rs` and `upgrade_lab.py`. `A/` is `sdks/rust/src/application/`.

## 1. A new Rust worker gives up a hold that a run under the old rules then wrongly undoes (loss)
- **Script:** `rust/new_worker_under_old_rules.py --worker`.
- **Promise:** `CHANGELOG.md`: "A loser is named, and not undone, while a second try of it stands", and "a run that has already met an old rule keeps the old rules". Either set of rules keeps the room.
- **Trigger:** the four steps of the changelog, in order. Before them, a run joins some steps while a signal is unread, and goes to sleep. After them, `join(retry(hold), signal)` loses a race to a second hold of that room, and the run charges.
- **Got** `succeeded`, charged, no `leftovers`, and no room. The room is kept with no upgrade (control), by a run that starts after the upgrade (`--fresh`), and by linked code.
- **Cause:** the node and the worker each answer `follows_v23` for themselves (`A/patch.rs`). The node's replay has asked in `open_activation`, and got "no" for life. The worker first asks later, gets "yes", and so `Join::revoke` sends `drop` for a nested result, where 6fd6bd7e sent `lost`.
  The node then undoes it without `hold_back` (`send_undos_of_losers`). By reading, a later child would not wait for that undo either, and the same goes for every run of a new worker before `finish-upgrade`.
- **Fix:** tell the worker the node's answer, or have the node protect twins whenever the journal has the worker's patch.

## 2. A run that is in memory at `finish-upgrade` keeps the old rules, though it has met none (loss)
- **Script:** `rust/busy_run_misses_finish_upgrade.py`, linked or with `--worker`.
- **Promise:** `CHANGELOG.md`: the fixes take effect at `finish-upgrade`, except in "a run that has already met an old rule".
- **Trigger:** a run waits for its very first step while `finish-upgrade` runs. Two seconds later it races two holds of one room.
- **Got** `succeeded`, no `leftovers`, and no room, which is 6fd6bd7e's bug of the reversed second try. A run that starts just after `finish-upgrade` (control) keeps the room.
- **Cause:** `Flow` keeps the layout that it was made with (`A/flow.rs`, `Shared::layout`), and `follows_v23` reads the version from that. So a run learns of the upgrade only when it is next replayed, and one that never sleeps never does.
  By reading, `with_leftovers`, `first_input_of` and `hold_for_new_limit` use the same stale version, so such a run also ends as `failed` where it should be `cancelled`.

## 3. A trigger that is repeated across the two builds cancels a run (wrong)
- **Script:** `operator/trigger_repeats_across_builds.py`, also with `--late`. The fix of `repeated_trigger_cancels_its_run` misses both forms.
- **Promise:** `docs/coding/schedules.md`: each command is safe to repeat, and a trigger "is never skipped" (P173, P174).
- **Trigger:** `overlap` is `cancel`. An old ingress acknowledges a trigger. One machine is upgraded, and the trigger is sent again there, as a client's retry would be.
- **Got** the trigger's own run cancelled, in 6 schedules of 8. With `--late` the repeat comes after `finish-upgrade` and ten more runs, and cancels the unrelated run that is going then. The control has the new build throughout.
- **Cause:** the new ingress names the change `TRIGGER@LIFE`, and the old one `TRIGGER`, whatever the runtime version (`crates/tidewater/src/schedules.rs`). So the change is applied twice. The guard in `StoredSchedule::apply` is only in new leaders, and remembers only ten runs.
- **Fix:** use the old name until `finish-upgrade`, and afterwards look for an outcome under the old name first.

## 4. An old TypeScript worker takes another path through a run that a new one has moved on (wrong)
- **Script:** `workers/old-worker-changes-replay.py`. It is `upgrade-changes-replay` in the other direction.
- **Promise:** a reply, such as a view, is never undone (P1, P114). `CHANGELOG.md` says only that an older worker "may pause" such a run.
- **Trigger:** under the new SDK, a function that has timed out is not resumed by a signal's wait from outside it. A client reads `expired` in a view. That worker leaves, and one with 6fd6bd7e's SDK takes the run, as in step 4 or when that deploy is taken back.
- **Got** a success with `approved`, and no pause. With two new workers (control) it is `expired`.
- **Cause:** `run.ts` journals the patch `tidewater.branches` with `isRequired: false`, although it changes what the code sees. Rust's patch is required, and there the old worker pauses the run.

## 5. New nodes pause a run that was cancelled between two tries of a chain (hang)
- **Script:** `rust/upgrade_pauses_cancelled_retry.py --worker`. Generated workflows showed it with Python workers too, and once on the way back, for a run that new nodes had begun.
- **Promise:** `CHANGELOG.md`: folders open "with their runs in flight"; an acknowledged workflow ends (P63, P241).
- **Trigger:** under 6fd6bd7e, a chain with retries has done a step with an undo, and waits to try its next step again. It is inside a `timeout` or a race. The run is cancelled, and is still winding up when the nodes restart.
- **Got** paused: "its journal has `hotel/release` in the chain at step 2, but its code does not". No change of the workflow's code is involved. After `finish-upgrade` no build that fits can start. If the nodes restart on 6fd6bd7e (control), it ends as cancelled.
- **Cause,** by reading: `cut_off` in `run_with_retries` (`A/retry.rs`) calls `leave_unheard` without asking `follows_v23`. 6fd6bd7e had the command's holder keep the earlier tries, so its `drop` sent their undos. The replay now sends none. A linked chain in a join that is dropped was not tried by itself.

## 6. The new Rust SDK pauses a run that was cancelled in a join with a signal (hang)
- **Script:** `rust/upgrade_pauses_cancelled_join.py --worker`.
- **Promise:** as in 5.
- **Trigger:** under 6fd6bd7e's SDK, a run is cancelled in `timeout(join(signal, step))` while the step is under way. It is still winding up when the workers are upgraded, after `finish-upgrade`.
- **Got** paused: "its journal has the end of wait 1, but its code now keeps that wait". Only a worker with the old SDK can end it (control). Of 3,000 generated runs, half of them cancelled, 7 paused with that reason.
- **Cause,** by reading: the old `ask_for_signal` handed a wait to its join even if it had failed, so the dropped join sent `drop` for it. The new one does so only for `Ok` (`A/in_worker/waits.rs`), and `GivenUp::reconcile` demands every journaled `drop`.
- **Fix:** do not demand the `drop` of a wait for a signal that has failed.

## 7. After going back, a stale witness condemns sound logs at the next upgrade (hang; it needs a rare sequence)
- **Script:** `record/stale_witness_halts_upgrade.py`.
- **Promise:** a node's data may be put back to an older copy, and one bad disk at a time is safe (P24, P65). One can go back before `finish-upgrade` (P241).
- **Trigger:** copies are taken under the new build, and the cluster goes back to 6fd6bd7e. There two nodes are put back to their copies, one at a time, and each catches up. Before they have made as many flushes as they went back, the cluster is stopped, and started on the new build.
- **Got** every shard halted, with "two of its disks are empty, damaged or known to be old", though all three hold everything. A rolling restart got through (one run).
- **Cause,** by reading: 6fd6bd7e neither writes nor removes `witness/`, and the copy keeps its log's id. So the witness stays ahead of a log that has caught up since (`crates/storage/src/flush/witness.rs`).

## What held
- **Nine storms** of `record/upgrade_storm.py`, which is `storm.py` with its checker unchanged. Nodes restart in either build at random, then all in the new one, and `finish-upgrade` and the Python workers' upgrade come amid the faults.
  They had 563 faults and 595,422 requests, and 1,148 runs were rolled back. Flushes took 8 to 200 ms, on three to six machines, with splits, bad disks and jumping clocks.
  The only broken rule was the known `history_lacks_cancellation`. The storm with only planned restarts closed no call and rolled nothing back. One with 200 ms flushes and many kills left 5.9% of payments unresolved, which is a known limit.
- **14,491 generated linked runs** with races, undos, children and permits, through 58 kills of one to three machines in mixed builds, and `finish-upgrade`. All ended, each step was undone once, no view changed, and no charge was repeated. Only 13 reported a rollback.
- **Over 30,000 generated runs were parked, and replayed at later stages:** new nodes, the way back, `finish-upgrade` and new workers, linked and in all three SDKs. No view or row changed. The only pauses that an upgrade caused in the prescribed order were 5 and 6.
- Going back works under the new `up`, and after a decommission. `finish-upgrade` refuses a mixed cluster. 6fd6bd7e's `restore` accepts a new backup from before `finish-upgrade`.

## Leads
- Seen: new Python workers on 6fd6bd7e's nodes paused 47 of 600 generated runs. That is outside the changelog's order, but nothing refuses or warns of it, and `docs/operating/growing.md` does not mention the workers.
- Seen with new workers too: on Python 3.11, a `TaskGroup` that fails and is caught inside `asyncio.timeout` makes that timeout raise `CancelledError`, which pauses the run. Plain asyncio 3.11.7 does the same.
- Read only: `change` in `built_in/schedules/mod.rs` spawns the timer with another input than 6fd6bd7e does, behind no patch. A change that revives an abandoned timer may pause if it is replayed by the other build.
- Read only: while an old node leads, it records a manifest without `arrivals` and without retired limits.
- Not tried: mixed builds in a restored cluster with listed calls, with TLS, or with dedicated nodes; and 1 in Python or TypeScript, beyond the generated runs.
