# Programs of 6fd6bd7e after the upgrade

An independent test at `f2e257bf`. Each program follows the release's documents and works on it. No row of `CHANGELOG.md` asks for a change to it, and no find needs a fault.
The scripts swap only the SDK, to stay short. All but that of find 5 also showed once through the whole upgrade: the release's nodes, a rolling restart, `finish-upgrade`, and then the SDK.
Each script showed its bug in 3 runs of 3, and its control passed 2 of 2. The cases of finds 1 and 3 are in `tools/cases/workers`, and the others in `tools/cases/python`.
A bare `.py` file is in `sdks/python/src/tidewater`, and a bare `.ts` file in `sdks/typescript/src`.

The fixes are on the bugs' pages: [1](../bugs/then-undoes-handled-chain.md), [2, 5 and 6](../bugs/unset-nulls-break-programs.md), [3 and 7](../bugs/time-default-is-refused.md), [4](../bugs/handled-group-breaks-timeout.md) and [8](../bugs/failure-dataclass-inherits-defaults.md).

## 1. `.then(…).catch(…)` on a chain that fails part-way refunds its charge, and the run succeeds in silence (loss)
- **Promise:** `CHANGELOG.md`: "Only a step whose result the code can no longer read is undone". `docs/coding/workflows.md`: a run that returns `Ok` runs only the undos of its races' losers.
- **Trigger:** `await flow.chain(x).step(charge, { undo: refund }).step(mail).then(f).catch(g)`. The mail is refused, `g` handles that, and the run succeeds. A `try` around `await chain.then(f)` does the same.
- **Got** `succeeded`, no `leftovers`, and a refund at the bank. That goes for runs that had handled the failure before the upgrade, and for new ones (`--fresh`). The release's SDK keeps the charge.
- **Cause:** `task.ts`, `Task.then`. With no handler for a failure, the reader's access is only `exposed`. But the derived promise is entered in `sources` only if there is no handler for a *success*. So the later `catch` or `await` takes nothing, and `Run.end` sends `drop`.
  Against a scripted node, `Promise.all([chain, …]).then(f)` and `flow.race(chain, …).then(f)` do likewise.
- **Proposed fix:** let a promise from `then(f)` pass its task's failure on, as one from `catch` passes a success on.
- **Cases:** `then-catch-undoes-chain`, `then-catch-undoes-chain-fresh`.

## 2. A pydantic union's member is sent as another, so a refund becomes a capture (wrong)
- **Promise:** `CHANGELOG.md`: "A value comes back as it was written, is refused, or waits".
- **Trigger:** a model has `action: Capture | Refund`, whose members differ only in fields that default to `None`. A run sends one `Refund(order=…)` before the upgrade and one after it.
- **Got** the second call made with a `Capture`, and a success. With `--fresh`, the run begins after the upgrade, and fails as a defect: "this Refund would come back as another value". That value came back rightly on the release.
- **Cause:** `_models.py`, `_tidy`, leaves out unset nulls, by which pydantic told the members apart. The check of the round trip notices. But the replay has settled the patch `tidewater.values` as false, so `_round_trip.py`, `_demand_same`, lets every later write of that run through.
- **Proposed fix:** write the nulls if the shorter JSON does not read back the same.
- **Cases:** `unset_union_member_changes`, `unset_union_member_fails`.

## 3. A TypeScript effect with a default from the clock is no longer called, so a refund is not made (promise)
- **Promise:** runs in flight go on. The release's `docs/coding/values.md` allows "a default such as the time".
- **Trigger:** an undo's schema has `requestedAt: z.number().default(() => Date.now())`. The run charges before the upgrade, and is cancelled after it.
- **Got** `failed` in doubt, with "Undos that failed", and no call of the refund. The run has ended, so no deploy can make it. The undo's input is its chain's, which was journaled before the upgrade, so no sender can fill the field either.
- **Cause:** `calls.ts`, `attempt`, answers `not-called` when `readStable` refuses. The new README has this rule, and the changelog does not. By reading, `_calls.py` does the same for an undo with a type of its own, and a `resolve` on such an input waits for ever.
- **Proposed fix:** answer `unfit`, so that the step waits, and add a row to the changelog. Or fill the default once, before the first attempt.
- **Cases:** `effect-default-stops-refund`.

## 4. On Python 3.11, a `wait_for` around a handled `TaskGroup` failure pauses its run when it times out (hang)
- **Promise:** an acknowledged workflow ends. The README lists `wait_for` and `TaskGroup`, for Python 3.11 or later.
- **Trigger:** a coroutine under `wait_for` runs two checks in a `TaskGroup`, catches one's `Failure`, and waits for a person's signal. The time runs out.
- **Got** a run that is paused with "raised CancelledError", and a room that stays held. The release's SDK raises `TimeoutError`, and the run frees the room.
- **Cause:** `_wait_for.py`, `_wait_directly`, now runs the coroutine in the caller's task. A group that fails while it is being left cancels that task, and this Python never takes the count back. So `task.cancelling() <= cancellations` is false. Python 3.11's own `wait_for` used a task of its own.
  `journal/finds/upgrades.md` has a lead on `asyncio.timeout`, where plain asyncio does the same. Here plain asyncio is right.
- **Proposed fix:** go by `limit.expired()` and by whether anything outside has cancelled the task, or take the group's count back.
- **Cases:** `wait_for_with_group_pauses`.

## 5. An undo with a type of its own no longer gets its chain's unset nulls, so it fails (promise)
- **Promise:** programs keep working. The mend of `unset_null_is_left_out` covers only `Service.elsewhere`.
- **Trigger:** a step takes `Charge(coupon: str | None = None)`, and its undo takes `Refund(coupon: str | None)`. The run fails.
- **Got** "Undos that failed … coupon Field required", and the charge stands. By reading, an undo with no hint that reads `order["coupon"]` fails alike.
- **Cause:** `_flow.py`, `Chain.step`, writes the input by the first step's codec, which leaves unset nulls out. Every undo of the chain reads that JSON.
- **Cases:** `undo_misses_unset_null`.

## 6. A run in flight pauses if a step's input has a set of models with an unset field (hang)
- **Promise:** runs in flight go on. "The order of a map or a set does not count."
- **Trigger:** the input is a dataclass with `seats: set[Seat]`, where `Seat` is a frozen model with `meal: str | None = None`. The seats are 2 and 23.
- **Got** paused: "its code now gives that with another key, input or undo". Only the old SDK fits the unchanged code.
- **Cause:** `_json.py`, `sort_set`, sorts by the JSON text. Without the null, `{"number":23}` comes before `{"number":2}`, and with it, after. `_values.py`, `_sequence`, does not keep a set's nulls, as `_tidy` does within a model.
  The codecs alone also change the order of `RootModel[set[int]]`, and of a model's sets under an enum's keys.
- **Cases:** `set_order_pauses_upgrade`.

## 7. HTTP clients get 400 for a field with a default from the clock, which they could leave out before (promise)
- **Promise:** programs keep working, apart from the changelog's steps. The release's `docs/coding/values.md` allows such a default.
- **Trigger:** an input and a signal have `at: datetime = Field(default_factory=…now…)`, and a plain HTTP client leaves it out.
- **Got** 400, "`/at` is missing", for new starts and for the signal that a run in flight awaits. A repeat of an earlier start still joins.
- **Cause:** `_models.py`, `_Schemas.field_is_required`, and by reading `_values.py` and `schema.ts`, `requireUnstable`. It is meant, and is in the new READMEs, but the changelog has no row for it. Workflows now journal such defaults, so the ingress may not need to demand them.
- **Cases:** `omitted_default_is_refused`.

## 8. A worker does not start if a dataclass of `Failure` has the field `reason` before another (promise)
- **Trigger:** `@dataclass class Declined(Failure): reason: str; code: int`, whose `__post_init__` calls the base's constructor.
- **Got** `TypeError: non-default argument 'code' follows default argument` at import. The release's SDK runs it.
- **Cause:** `_failure.py`: `Failure.reason` is now a class attribute, which `dataclass` takes for the field's default. By reading, so are `kind`, `keep_writes` and `in_doubt`.
- **Proposed fix:** supply those through `__getattr__`.
- **Cases:** `failure_dataclass_stops_worker`.

## What held
- **520 runs of 13 ordinary workflows in Python and TypeScript,** with pydantic, dataclasses and Zod. Each began and ended at one of the upgrade's four stages, in every combination.
  They waited for signals, timers, children, permits, retries and unclear calls. Their results and outside calls matched the release's, apart from find 1 and the changelog's row on cancellations.
  Views, searches by label, repeated starts and repeated signals were right at each stage, and no idempotency key of an unclear call changed.
- **2,200 runs of 220 generated Rust workflows,** linked and in a worker, with the flow's combinators and those of `futures`. None paused, no result differed from its view, and no call was repeated outside a retry.
  Four programs took another course on the new build: one by timing, one by the rule on twins, and two because a child now waits for a loser's undo.
- The release's `hello`, `transfers`, `pipeline`, `skylark` and Rust conformance application compile against the new crates.
- Against a scripted node, the new SDKs replayed the release's journals of about 82,000 generated Python programs and 88,000 TypeScript ones, each cut at up to two places. No replay differed.

## Leads
- Against a scripted node: `flow.call(step, { undo }).catch(log)` that nothing awaits was named by the release, and is now undone in silence. The release's README allows that. The changelog has a row for Python's `done()`, but none for this.
  The same goes for a half-done chain that failed inside a `Promise.any`.
- Seen in Rust: a child now waits for any loser's undo, so a fallback after a timeout starts only when the slow step is back. `docs/coding/workflows.md` says so, and the changelog's table does not.
- The codec alone: a `StrEnum` member in a model's `dict[str, Any]`, or under `Status | str`, is now refused. The changelog's row covers it, but its advice is only about time zones.
- Read only: a required field of `z.date().default(() => new Date())` can be filled by no JSON, so such a workflow may be impossible to start.
- Read only: linked Rust that reads a Python worker's long fraction as an `f32` now waits.
- Not tried: Python 3.12 and later, schedules, the Rust `HttpClient`, and faults during the upgrade.
