# Services in Python and TypeScript: finds at 40b120d8

Each script runs three real nodes and worker processes. Unless a find says otherwise, **it showed in 3 runs of 3, its control passed 2 of 2, and 6fd6bd7e has it too** (one run).
None needs a crash. `A/` is `sdks/rust/src/application/`, a bare `.py` file is in `sdks/python/src/tidewater`, and quotations are from `docs/coding/workflows.md` unless another page is named.

## Lost data

### 1. A losing fallback undoes the winner's hold (loss): `python/held_twin_is_reversed.py`, `workers/held-twin-is-reversed.py`
- **Promise:** two steps are twins if they have the same key and handler, "and the loser was sent before the code had the other's result. While its twin stands, a loser is named in the run's result and not undone."
- **Trigger:** plan 1 is a `gather` or `Promise.all` of a flight and a slow hotel. A while later, plan 2 holds the same flight and another hotel. Plan 1 wins.
- **Got** a success with `["flight", "ritz"]`, the flight released, and no `leftovers`. In the control, plan 1's flight is still under way when plan 2 is sent, and it stays held.
- **Cause:** `A/proxy/mod.rs`, `Proxy::poll`, calls `note_received` for every result that the worker was *sent*, though a combinator or an unread task only holds it. `Ledger::twin_of` then finds no twin. `Entry::overlaps` goes by the same field for children (not run).
- **Fix:** have the SDK say when a result is taken, or count a result as received only if no earlier command is still open.

### 2. A child with over 256 values in its input has no twins (loss): `python/second_try_passes_losing_child.py`
- **Promise:** a child is a twin "of a step with an undo whose key is in that input. Such work waits until a child that has lost has ended, and is named if it began too early". `docs/known-issues.md` gives "Put the key in the child's input" as the remedy.
- **Trigger:** a child whose input has the room and 130 priced lines times out. Its parent then holds the room itself.
- **Got** a success, a free room, and no `leftovers`. With 100 lines the room is held.
- **Cause:** `A/child_twins.rs`, `marks`, forgets all keys past `MOST_KEYS`. No guide has that limit. **Fix:** keep all the marks, or take such a child for a twin of everything.

### 3. In Python, a second try does not wait for a child that the code has given up (loss, but named): the same script with `--cancel` and `--gather`
- **Promise:** as in 2. `sdks/python/README.md`: cancelling a task "cancels its child", and "A `gather` that times out or fails gives up the calls and the signals that were its arguments".
- **Trigger:** `child_task.cancel()` and then at once the step; or a `gather` with the child fails, and the code then runs the step.
- **Got** a success with a free room. `leftovers` does say "May have been reversed", but the step began *after* the code gave the child up, so it should have waited. 6fd6bd7e names nothing.
- **Cause:** `cancel()` sends its `drop` a turn after the new command, and `Proxy::give_up_losers_first` moves only chains' drops ahead. A failed `gather` does not drop an open child at all, since `_run.py`, `_revoke`, drops only commands that have claims, and `_claims_of` gives a child none.

### 4. `continue_as` hands a workflow to the other build, which fails it for good (loss): `python/successor_fails_on_other_build.py`
- **Promise:** `docs/operating/workers.md`, Deploying: "Nothing fails", and "A run stays with the build that last ran its workflow's code while a worker of that build is connected". "A run whose code does not fit its journal is **paused**". "Clients and parents see one workflow".
- **Trigger:** two builds run. The newer has widened an account's balance from `int` to `float`, and continues with 200.25.
- **Got** 11 of 12 accounts `failed`, not in doubt, with "cannot read the input". Their acknowledged deposits are gone from every view and output, and the ids stay taken. A worker that fits was connected throughout. The same loop without `continue_as` loses none.
- **Cause:** a successor's `History::new` has no `build`, so any worker gets it. `_flow.py`, `_main`, then treats its state as a client's bad input, and sends `fail`. `flow.ts` reads the same (not run).
  `docs/coding/values.md` does ask that every node have a new variant before any writes it. But a row, a result or a signal with such a value only waits, and here the workflow's whole state is lost.
- **Fix:** hand the build on, and have a successor that cannot read its input answer `unfit`.

### 5. Acknowledged signals end a workflow that continues after every signal (loss): `python/backlog_ends_endless_run.py`
- **Promise:** `docs/operating/workers.md`, Faults: with no worker, workflows "wait". `docs/reference/size-limits.md` allows 1,000 unread signals "of 64 KiB each; then signals get 503", and advises `continue_as` "in time".
- **Trigger:** the workers are away for a few seconds, while 335 signals of 50 KB are acknowledged as `durable`.
- **Got** the workflow `failed` over its journal's limit once a worker returned. No signal was stored, 334 are listed as unread, and the first is not even listed. With a worker that stays, 600 are stored.
- With `--burst`, twenty senders do the same with no outage. That depends on their speed: it showed 3 times of 3 here and not in one run of 6fd6bd7e, so it has no line in `cases.tsv`.
- **Cause:** `refuse_signal` (`crates/protocol/src/shard/workflows/orders.rs`) and `messages.rs` let signals take the journal's last byte, and `Exchange::inherit` charges them to each successor. The code's next decision then breaches the limit, and no code can avoid it.
- **Fix:** answer 503 once unread signals take some part of the journal, such as a quarter.

### 6. An older worker erases a confirmed `None`, which comes back as the field's default (loss): `python/null_comes_back_as_default.py`
- **Promise:** `CHANGELOG.md`: "A value comes back as it was written, is refused, or waits for a build that keeps it." `docs/coding/values.md`: a new field needs only a default.
- **Trigger:** a row gains `monthly_fee: int | None = 5`. A run sets it to `None`, and a query confirms that. An older worker then adds to the row's balance.
- **Got** `monthly_fee=5`, in silence. With 0 in place of `None`, the older worker waits.
- **Cause:** by design a null is not "filled", so `_values.py`, `record`, drops it. That is safe only if the default is null too, which nothing checks and neither SDK's page says. `_models.py` and `schema.ts` read the same (not run).
- **Fix:** write unknown nulls of a row back, or refuse a nullable field with another default, or say so in the guides.

## Wrong answers

### 7. A schema's default is shared by all keys, so one customer's data is stored in another's row (wrong): `workers/default-is-shared.py`
- **Promise:** `sdks/protocol/PROTOCOL.md`, Values: "A value is copied when it is written and read. Changing it afterwards changes nothing." "A handler sees only the rows of the key that its step was sent to".
- **Trigger:** a deploy adds `wallet: z.object({ cards: z.array(…) }).default({ cards: [] })`. A handler gets the row, pushes a card, and sets it.
- **Got** Bob's stored row with Ada's card and his own, also under a new worker. A default that is a function does right.
- **Cause:** `sdks/typescript/src/state.ts`, `get`, copies *before* the schema runs, and Zod copies only a default's top level. Inputs, results and signals go through the same `read` (not run). **Fix:** also copy what the schema gives.

### 8. A run that has charged fails cleanly if the SDK refuses a later step's input (wrong): `python/clean_failure_hides_charge.py`
- **Promise:** `CHANGELOG.md`: "A run that a cancellation, a limit or a refusal has stopped names the effects and children that stand." Only a run that "returns an error of its own" fails cleanly after a charge.
- **Trigger:** a charge, and then a step whose input has a `datetime` in `Europe/Berlin`.
- **Got** `failed` with `in_doubt` false, and the charge standing, so a client orders again. If the handler writes the same value, the failure is in doubt and names the charge. As an output, it pauses the run.
- **6fd6bd7e passes,** since it takes that value. So with this build's stricter values, an upgrade of the SDK alone turns working runs into such failures.
- **Cause:** `_flow.py`, `_written`, raises a defect that the node never saw, and `Exchange::is_stopped_by` (`A/standing.rs`) takes it for the code's own choice. TypeScript does the same for a `Date`, in 6fd6bd7e too: `workers/sdk-failure-hides-charge.py --value`. **Fix:** count every failure of kind `defect` as a stop.

### 9. A workflow that charged before `continue_as` is cancelled cleanly (wrong): the same script with `--continued`
- **Promise:** `docs/coding/stopping.md`: "If an effect or a child has succeeded and has no undo, the run ends as `cancelled` and in doubt". "Clients and parents see one workflow", and what may still stand "is named by the last run's result".
- **Trigger:** a workflow charges, continues, waits, and is cancelled.
- **Got** `cancelled`, with no reason and `in_doubt` false. Without `continue_as` it is in doubt, and names the charge.
- **Cause:** `A/leftovers.rs`, `lists_for_successor`, makes its lists as for a success, so "Done, with no undo" is never handed on. **Fix:** hand on a count of the effects and children that stand, and show it if the last run is stopped.

### 10. A run that has charged fails cleanly with the SDK's `not sent` (wrong): `workers/sdk-failure-hides-charge.py`
- **Promise:** as in 8. The node means to count this failure as a stop: `NOT_SENT` "begins the reason of work that the runtime or an SDK has refused to send".
- **Trigger:** a charge; a fallback chain that is built before a `compensate` with a named undo, and awaited after it.
- **Got** `failed`, not in doubt, with the charge standing.
- **Cause:** `A/failure.rs` looks for `"not sent: "`, and `flow.ts` writes `"not sent, since"`. So does `_flow.py`, `_send` (not run). **Fix:** have the node match both, since older SDKs stay in use.

## Hangs

### 11. A new field with a default leaves a run that fits neither build (hang): `python/new_default_fits_no_build.py`
- **Promise:** "A field that the type has gained must have its default, so filling it needs a patch." `sdks/python/README.md` sends its reader to that page for the rules. Only the table for *Rust* workers says that the field must be an `Option`.
- **Trigger:** `Order` gains `is_gift: bool = False`, while a step that takes and returns an `Order` is under way.
- **Got** the run paused, and still paused once both builds are connected. With a default of `None` it ends.
- **Cause:** the new build's replay writes `false`, and `Command::is_matched_by` compares plain JSON. The old build cannot read the new handler's result. By the same comparison, every run that has sent such an input pauses under the new build alone.
- **Fix:** let the SDK compare a replay's inputs by their type. At least say in both SDKs' pages that a new field's default must be null.

## What held

Three loads of 70 to 150 s, each with two Python and two TypeScript workers and Python's client, and flushes of 20, 60 and 120 ms. Two had TLS, and two split both services' shards. Each had a deploy with a patch.
There were 81 faults: nodes killed singly and all at once, paused and cut off, and workers killed, paused and stopped. **The checker found nothing** in:

- 33,727 random handlers on hot keys, replayed against a model of rows, nested rows, counters and pools, with refusals that keep or drop their writes, and with queries checked for freshness;
- 14,076 signals, some repeated, through timeouts and `continue_as`: each read once and in its sender's order, with views and clocks that never went back;
- 10,538 undos of steps that timed out, and 2,776 at-most-once calls in children that continue and then signal their parents;
- 2,529 scheduled runs under all four rules for overlaps: none twice, none overlapping, and no gap under `queue` or `allow`.

The checker was not tried on a forged record. These held in one try each: 32 cron expressions, six of them at changes of the clocks (wrapped ranges and `2028/2` get 400); schedules' ids with `#`, `/`, `@` and `:`;
large integers, floats and the order of keys through schedules and signals with a start; steps' ids and idempotency keys across sleep and `continue_as`; 3,000 children at once.

## Leads

- Seen once: a cancellation pauses a Python run whose main task reads a queue that a listener fills, so its undos do not run. `python.md` has that lead too.
- Seen once: after a schedule is deleted and put again, a trigger with an old id is acknowledged and counted as skipped, though a trigger "is never skipped".
- Read only: a replay's `publish` commands are discarded, so a view that a deploy adds or changes stays empty or old for a worker's sleeping run.
- Read only: a `Failure` from `resolve`, or from a repeat of an idempotent call, fails the step cleanly though the first attempt may have acted. `Call` does not tell the code that it is a repeat.
- Read only: `steps.ts` waits for a function that a handler has not awaited only if the handler has read something, so one that only writes may still be logged by half.
- Read only: a pydantic `float` reads a newer build's `Decimal` text, and would write it back rounded.
- Not tried: limited tokens, Python after 3.11, disk faults, and outages long enough for a schedule to miss times. Neither SDK has scans.
