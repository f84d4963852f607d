# Values, held results and the Python client: finds in the change since 6fd6bd7e

Each showed in 3 runs of 3, and its control passed 2 of 2. Each was also run once on 6fd6bd7e's programs and SDKs: "new" means that it passed there.
Copy every file of a folder but `lab.py`, and append its `cases.tsv`. `python/released.py` starts a worker with 6fd6bd7e's SDK, which it takes from the checkout's git history.
A bare `.py` file is in `sdks/python/src/tidewater`, and a bare `.ts` file in `sdks/typescript/src`.

### 1. strict_union_reads_wrong_member (wrong; new, 6fd6bd7e is right): `python/strict_union_reads_wrong_member.py`
- **Promise:** "A value comes back as it was written"; stored rows are read by the next build.
- **Trigger:** a row of `Open | Shipped`, two models with `extra="forbid"`, where `Shipped` adds `tracking: str | None`. 6fd6bd7e's SDK stores `Shipped(tracking=None)` and reads it back rightly. Only the SDK is upgraded.
- **Got** the row read as `Open`, in silence, and the order shipped a second time. The codec alone also shows that such a value can no longer be written, and that the client reads it as `Open`.
- **Cause:** `_models.py`, `_validate`, strips the forbidden field, so the first member now fits in `_values.py`, `_union`. **Fix:** try all members unstripped before any stripped.

### 2. timeout-breaks-shared-promise, also `--memo` (hang; new): `workers/timeout-breaks-shared-promise.py`
- **Promise:** an acknowledged workflow ends; `flow.timeout` withdraws what is *a loser's*; code that followed 6fd6bd7e's README goes on working.
- **Trigger:** the usual lock, `done = tail.then(job); tail = done.catch(…)`, entered once under a `flow.timeout` that expires. With `--memo`, `memo ??= call.then(…)` is first asked for under the timeout, and the call is from outside it.
- **Got** a charged run paused for good with "waits for something that is not from its flow", when the main function next uses the lock or the memo. With `--memo`, a run in flight that 6fd6bd7e had taken *past* that point pauses on its replay too (seen once).
- **Cause:** `task.ts`, `onlyIf`, leaves the derived promise pending for ever, though code that has not lost awaits it. In `Task.then` (`#serve`) this is not behind the patch `tidewater.branches`, so old journals replay differently (find 11).
- **Fix:** hand a loser's reaction to the branch that awaits what it derives, and ask the patch in `#serve`.

### 3. unset_null_is_left_out (wrong; new): `python/unset_null_is_left_out.py`
- **Promise:** `docs/operating/workers.md`, Deploying: "Nothing fails"; programs that worked go on working.
- **Trigger:** a workflow sends a model with `coupon: str | None = None`, left at its default, to another service whose own model has `coupon: str | None`. Only the SDK is upgraded.
- **Got** each such run failed for good: "coupon: Field required". 6fd6bd7e sent `null`. Zod's `.nullable()` and an untyped `input["coupon"]` should break alike (not run).
- **Cause:** `_models.py`, `_tidy`, changes the JSON on the wire, and only dataclasses read a missing nullable field as null. **Fix:** keep writing the nulls, or have every reader fill them in.

### 4. old_value_lacks_default, also `--signal` and `--schedule` (hang; new): `python/old_value_lacks_default.py`
- **Promise:** `docs/coding/values.md`: stored rows and journals are read by the next build, and adding a field needs only a default.
- **Trigger:** under 6fd6bd7e a row's type gained `touched_at: float = field(default_factory=time.time)`, which worked. With `--signal`, 6fd6bd7e's manifest let in a signal without such a field, which is acknowledged and still unread. Only the SDK is upgraded.
- **Got** each step on an older row, and the signal's run, paused until the application's type is changed. With `--schedule`, a stored schedule whose input lacks the field now has its runs fail as defects. The new README says that the *sender* must fill the field, but these values are stored, and have no sender any more.
- **Cause:** `_round_trip.py`, `is_checked`, spares only what a replay reads. A handler's read is not replayed, so rows need no such check. `schema.ts`, `checkDefaults`, reads the same (not run).

### 5. enum_default_is_refused (promise; new): `python/enum_default_is_refused.py`
- **Promise:** README, Values lists models and enums; programs that worked go on working.
- **Trigger:** `class Order(BaseModel, use_enum_values=True): stage: Stage = Stage.NEW`, with a `str` enum. pydantic does not validate defaults, so the member stays in the model.
- **Got** every write failed as a defect: "this Stage would come back as another value". As an at-most-once call's answer, it fails the run in doubt after the call (seen once). The value is equal, and is what the model asks for. The codec alone also refuses a `dict[str, int]` field that defaults to a `defaultdict` or a `Counter`, and a `NamedTuple` field with a plain tuple as its default.
- **Cause:** `_round_trip.py`, `_compare`, demands the same class even where the hint has only one reading. **Fix:** compare classes only under a union or `Any`.

### 6. handled_gather_is_a_defect, handled-all-is-a-defect (promise; new): `python/handled_gather_is_a_defect.py`, `workers/handled-all-is-a-defect.py`
- **Promise:** both READMEs, Handlers: only a step that *forgets* to await fails as a defect.
- **Trigger:** a handler checks a cart's lines in `gather` or `Promise.all`, awaits that, catches one line's exception, and returns a message. It writes nothing.
- **Got** the run failed for good with "did not await one of its reads or takes of the state".
- **Cause:** `_steps.py` and `steps.ts` take any open read for a forgotten `await`, and a failed combinator leaves its other members' reads open. **Fix:** let open reads and their functions finish before the step is logged.

### 7. finished_gather_is_revoked, also `--nested` (hang; new): `python/finished_gather_is_revoked.py`
- **Promise:** `design.md`: "Undo only what the code can no longer read." The README lets a finished task be read after `cancel()` until its step is asked for again.
- **Trigger:** `rooms = gather(hold a, hold b)` has finished. A clean-up calls `cancel()` on all its futures, which asyncio ignores for that one. The code waits for something else, and then does `await rooms`. With `--nested`, `wait_for(gather(rooms, wish))` times out instead; the new README does describe that form.
- **Got** both rooms released, and the run paused for good by `CancelledError`. 6fd6bd7e returns both, held.
- **Cause:** `_futures.py`, `Gathering.cancel`, calls `note_cancelled`, so `_run.py`, `_report_cancelled`, revokes at the next rest, though nothing has asked for those steps again. **Fix:** only `give_up`, as for a task.

### 8. shared-result-leaves-doubt (wrong; new): `workers/shared-result-leaves-doubt.py`
- **Promise:** the README: "A result counts as received once it reaches the workflow's end: through `await`, `then` or a combinator".
- **Trigger:** two functions in a `Promise.any` both await one charge. The winner returns its answer. The workflow refunds it, and fails.
- **Got** a failure in doubt that names the refunded charge as "Done, though the code gave up waiting". A run that succeeds lists it in `leftovers`, also with `race` and a failed `all`.
- **Cause:** `combinators.ts`: `kept` has the winner's results only if the winner is a task, so whatever a loser also had is discarded. **Fix:** keep what the winner itself awaited.

### 9. forbid_union_fails_in_a_deploy (promise; 6fd6bd7e has it too, and the fix of `forbid_fails_in_a_deploy` misses it): `python/forbid_union_fails_in_a_deploy.py`
- **Promise:** README, Values: "the step or run waits for code that has the field, also with `extra="forbid"`".
- **Trigger:** `payment: Card | Transfer` in a model, all with `forbid`. `Card` gains a field, and an older worker gets the run. **Got** the accepted run failed for good.
- **Cause:** `_models.py`, `_validate`, strips the extras of *every* member, and so each member's own fields. **Fix:** strip for one member only, as `schema.ts` does.

### 10. short_patience_after_a_failover (promise; 6fd6bd7e has it too, and the fix of `short_patience_fails_a_wait` misses it): `python/short_patience_after_a_failover.py`
- **Promise:** README: "`run` waits for as long as the run does"; `Unavailable` only if no ingress answered.
- **Trigger:** `patience=4`, a run of 7 s, and a first ingress that refuses connections. **Got** `Unavailable`, while the second ingress held the wait and answered its probes.
- **Cause:** `_client.py`, `_insist`, spares only the first try. **Fix:** do not count the time for which a live ingress holds a wait.

### 11. upgrade-changes-replay (wrong; new): `workers/upgrade-changes-replay.py`
- **Promise:** a client's reply, such as a view, is never undone; a run that does not fit new code is paused. `journal/held-results.md`: a journal without the SDK's patch "replays as it was written".
- **Trigger:** under 6fd6bd7e's SDK, a function that had timed out was resumed by a wait from outside it (the known `loser-is-resumed`), and set `approved`. The run published that, and a client read it. Only the SDK is upgraded.
- **Got** a success with `expired`, and no pause. The replay silently takes another path through what the run had already done.
- **Cause:** `task.ts`, `#serve`, skips a loser's reader without asking `separatesBranches()`, and views are not compared in a replay. **Fix:** ask the patch there.

## Leads

- Seen once, on both releases: `Promise.resolve(flow.signal(s).catch(…))` that nothing awaits takes the signal, and it is not listed. So does a second finished task of `asyncio.wait` that is never read, as the README allows.
- Seen once: a Python run in flight that left an async generator with a `flow.call` in its `finally` pauses after the upgrade.
- The codec alone: a pydantic model with a large set is several times slower to read and write than on 6fd6bd7e, on the worker's loop.
- Read only: a Rust handler with an `f32` input now waits for good on a long fraction from a Python or TypeScript *workflow* (`registry.rs:248`). Rust rewrites a value 32 times at each write if it has a flattened variant and any list (`buffered_sets.rs`).
