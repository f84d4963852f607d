# Schedules, limits, signals, views and newer Pythons

An independent test of commit `e8416c4f`, on the unchanged programs. The cases are for `tools/cases/reports`. No find needs a fault.
Each showed in 3 runs of 3, and its control passed in 2 of 2. Four cases install their Pythons from conda-forge with `micromamba`.

## 1. `TaskGroup.cancel()` refunds a finished charge, and the run succeeds in silence

- Kind: loss.
- Promise: the Python README says "3.11 or later", and that "a `TaskGroup` that succeeds" takes its results.
- Trigger: on Python 3.15, a group has a charge with an undo, and an endless task. Long after the charge, the code calls the new `group.cancel()`, and the block ends with no exception.
  The run succeeds with no `leftovers`, and 0 of 100 is paid. Cancelling the endless task instead keeps the charge. The README can be read to allow this, if such a group does not "succeed".
- Cause: `Holder.leave_groups` in `sdks/python/src/tidewater/_futures.py` takes `_aborting` to mean failure. `cancel()` sets it too.
- `stopped_group_is_undone	loss	stopped_group_is_undone.py	10`

## 2. From Python 3.12, a failed `gather` and its fallback charge twice

- Kind: wrong.
- Promise: "A `gather` that times out or fails gives up the calls … that were its arguments", so their undos run.
- Trigger: `gather(task, flow.call(charge, undo=refund))`, where the task has already failed. The code catches that and charges again. On 3.11, 100 is paid. On 3.12, 200 is, and `leftovers` names one charge. A like probe gave the same on 3.14 and 3.15.
- Cause, by reading: from 3.12, `gather` fails before its other task has begun, so the fallback is sent first. `Run.result_of` in `_run.py` then sends the call of a task that is already `is_discarded`, and drops it. The node takes it for a twin, and does not undo it.
- `failed_gather_charges_twice	wrong	failed_gather_charges_twice.py	10`

## 3. One malformed signal pauses a run

- Kind: hang.
- Promise: `history.md` says that an operator's signal "that the run cannot read would pause the run, so the value is checked first". `http.md` gives 400, or a failure as a defect, for a body that the type cannot read.
- Trigger: `Signal("due", date)` is sent `"31/12/2027"`, with the client token or by the operator's route. The answer is 200. The run pauses, and later signals get 503. A cancellation is acknowledged and does not end it. `z.email()` with `"bob"` pauses a TypeScript run too.
- Cause: `_as_text` in `_values.py` describes dates, decimals and UUIDs as plain strings, and `check` in `crates/tidewater/src/http/api/schema.rs` ignores formats. `Flow.signal` then pauses on the journaled value.
- `malformed_signal_pauses_run	hang	malformed_signal_pauses_run.py	10`
- `operators_signal_pauses_run	hang	malformed_signal_pauses_run.py --operator	10`

## 4. On Python 3.15, a dropped run with a bare `except:` kills its worker

- Kind: crash.
- Promise: "3.11 or later". This is the mended `dropped_run_spins_worker`, whose mend does not hold on 3.15.1. It holds on 3.14.
- Trigger: a loop around `flow.signal` catches everything, and its run leaves the worker's cache. The worker spins and exits with 1, and no other run ends.
- Cause: `Task.release_coroutine` in `_futures.py` calls `asyncio.Task.__init__` again, which now raises "object is already initialized". The SDK's own `test_a_dropped_run_that_catches_everything…` fails there.
- `python_315_spins_worker	crash	python_315_spins_worker.py	30`

## 5. Going from Python 3.11 to 3.12 still pauses runs

- Kind: hang.
- Promise: asyncio's combinators replay alike. The mend of `newer_python_pauses_runs` covers only `wait_for`.
- Trigger: one of two branches gathers tasks that have finished, and then calls a step. The same code is restarted on 3.12.
- Cause: from 3.12, such a `gather` is done at once, so the branches' commands change their order. `Gathering` in `_futures.py` does not even that out. Find 2 comes of the same change in Python.
- `finished_gather_pauses_upgrade	hang	finished_gather_pauses_upgrade.py	10`

## 6. After a deploy, a worker's run keeps the old build's views and labels

- Kind: wrong.
- Promise: "Publishing needs no patch", and labels may be added or changed without one. `journal/messages-and-views.md` says "A replay publishes again". `workers.md` lists no difference.
- Trigger: a deploy adds a required field to a view, and a label. The new worker replays the run and takes a signal for it. The view still lacks the field, and so does not fit the schema in force. A search by the label misses the run.
- Cause: `History::check_replay` in `sdks/rust/src/application/proxy/history.rs` discards the replay's `Publish` and `Label` commands.
- `view_keeps_old_build	wrong	view_keeps_old_build.py	10`

## 7. Changing a timeout pauses a worker's runs

- Kind: promise.
- Promise: `workflows.md` says that the search for paused runs "resets any timer that the new code sets differently". The differences in `workers.md` do not name timers. Only `worker-protocol.md` says that times must be equal, so the manual may be what needs mending.
- Trigger: a deploy changes `wait_for(…, 3600)` to 7200. The sleeping run pauses at its next signal.
- Cause: `Command::is_matched_by` in `proxy/decision.rs` compares `until_ms`.
- `changed_timeout_pauses_run	promise	changed_timeout_pauses_run.py	10`

## 8. A removed workflow's schedule goes on starting runs

- Kind: promise.
- Promise: `schedules.md` says that such schedules "pause until it is back". `catalog.md` says that a new run gets 404.
- Trigger: a deploy of workers removes the workflow. With `overlap: allow`, each time starts a run that waits for a worker: 8 in 8 s. A trigger with the client token also gets 200.
- Cause: the name stays in the catalog as retired, and `start` in `built_in/schedules/timer.rs` does not ask whether the manifest in force has it.
- `removed_workflow_is_scheduled	promise	removed_workflow_is_scheduled.py	20`

## 9. Adding a limit fails a run that fitted

`journal/finds/workflows.md` has this as a remark. It has no case, and is not among the known issues.

- Kind: promise.
- Promise: "A deploy may add, change or remove a limit, with no patch."
- Trigger: a run makes 3,500 steps. A deploy gives the step a limit that is never reached. The run fails for a full journal.
- Cause: `tell_queue` in `application/permits.rs` adds two lines for each use, which count against the run's 10,000.
- `new_limit_fails_long_run	promise	new_limit_fails_long_run.py	10`

## 10. A signal with a start takes an empty id

- Kind: promise.
- Promise: `openapi.json` gives ids a `minLength` of 1, and 404 means that no run has the id.
- Trigger: `PUT /v1/workflows/shop/cart//signals/item/1/with-start`, as from a variable that is not set, answers `durable` and starts a run. Polling it gives 404, though the operator's search lists it.
- Cause: `checked` in `http/api/answers.rs` has no lower bound, and the router matches an empty segment in mid-path.
- `empty_id_starts_run	promise	empty_id_starts_run.py	10`

## What held

Three storms of 100 to 120 s on three nodes had 63 events: killed and frozen nodes, whole restarts, killed workers, splits and deploys. In one, each deploy changed limits.

| load | count | what was checked |
|---|---|---|
| signals across `continue_as`: plain, with a start, and from workflows | 4,080 | each taken once and in order; repeats accepted; other values got 409 |
| runs under a limit and a limiter, with cancellations | 1,437, with 1,384 calls | no concurrency or rate passed; no permit left held |
| scheduled runs, under all four rules for overlaps | 2,677, with 335 triggers | none early, twice, lost or overlapping; `runs_started` exact |
| rounds of paged listings under load | 216 | no run missed or repeated |

35 reads of views did not show the signal just acknowledged. Those that were printed came just after a restart or a killed worker, or were empty under a limited workflow that continues. That is probably allowed, but they were not traced.

- 30 cron expressions in 9 zones gave consistent next and last times at every ten minutes of 400 days. That was the calendar's code alone.
- 1,700 schedules, 600 with 60 KB inputs, were listed and fired. So were 12 with odd ids. 60 puts of one schedule at once all succeeded.
- 14 routes gave the right statuses to a limited token and to the client token. Six timers were under 20 ms late.
- Removing a limit freed 2,499 waiters in 24 s. Rolling a deploy back restored its limit, also with a node down.
- The Python SDK's 560 tests pass on 3.12 and 3.14. TypeScript's pass on Node 26; `conversations.test.js` did not load in the copy, and was not run again.

## Leads

- A limited token reads the whole `openapi.json`, with the names and schemas of what it cannot reach.
- `openapi.json` has no 403, and allows 200 characters for ids of schedules and triggers, which may have 100 and 64.
- A TypeScript query with `input: z.void()` answers 500, since it is given its key.
- A killed paused run names its signals only in `reason`, and has no `unread_signals`.
- By reading: a `put` with a new expression just as a time falls due may skip it for a run that has ended, since `close_times` trusts the row's `last`.
- Not tried: outages of over a minute and the rules for missed times, a real change of the clocks, restores, upgrades from a release, expiry, and TypeScript workers in the storms.
