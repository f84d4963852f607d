# Programs of 6fd6bd7e: event loops, defaults and transforms

An independent test at `daa18448`, on three real nodes. No find needs a fault, and no row of the upgrade's table in `CHANGELOG.md` covers one.
All but find 2 are regressions: the control runs the same program on `6fd6bd7e`'s SDK, or for find 8 on its crates. Each script showed its bug in 3 runs of 3, and its control passed 2 of 2.
A bare `.py` file is in `sdks/python/src/tidewater`, and a bare `.ts` file in `sdks/typescript/src`. Each line for `cases.tsv` follows its folder's name.

## 1. A worker on a loop with `asyncio.eager_task_factory` loses confirmed writes (loss)
- **Promise:** a handler is atomic, and saved state is never lost. The README says that `Worker` runs "on a loop of your own", on Python 3.11 or later.
- **Trigger:** on Python 3.12, the application's loop has the standard eager factory. Five runs each add 1 to one key, 100 times at once.
- **Got** five successes, and a balance of 10 to 12 where 500 is due. Nothing is paused or named. The release's SDK gives 500, and so does the default factory (`--lazy`). Python 3.13 showed it too.
- **Cause:** `_steps.py`, `Line._run`, calls `_begin_next()` before `connection.finish`. An eager task runs at once, so a line's replies leave in reverse.
  The node accepts them in any order. A `get` is sent with no value, and `remote/replies.rs`, `add_uses`, fills it in from `line.told`, which is the write of the reply before. So every step passes validation, and the oldest write stands.
- **Proposed fix:** send the reply first, and do not let `_begin_next` overwrite the `_task` of a later step. Also have the node call a line back if a reply is not for `line.away[0]`, so that no worker's order can lose data.
- `reports`: `eager_tasks_lose_writes	loss	eager_tasks_lose_writes.py	15`

## 2. On such a loop, an effect whose `call` ends without waiting is never answered (hang)
- **Promise:** an acknowledged workflow ends, and a `Failure` is a definite refusal.
- **Trigger:** the eager factory, and an async `call` that raises `Failure` before its first `await`.
- **Got** four attempts, and a run that is paused with "keeps passing its time limit". The control has the default factory. The release has the same code.
- **Cause,** by reading: `_calls.py`, `attempt`. `end` cancels the timer, and then reads `task`, which `create_task` has not yet returned. So it never reaches `connection.finish`.
- `reports`: `eager_call_never_ends	hang	eager_call_never_ends.py	20`

## 3. A `None` from a pydantic `default_factory` comes back as another value (wrong)
- **Promise:** "A value comes back as it was written, is refused, or waits."
- **Trigger:** a row has `promotion: str | None = Field(default_factory=lambda: os.environ.get("PROMOTION"))`. It is stored and confirmed with `None`. The same code restarts with that variable set.
- **Got** the confirmed order with `promotion='HALF-PRICE'`. By reading, a factory that reads a context variable or the clock does the same with no restart, and so does a deploy that changes a default of `None`.
- **Cause:** `_unset_nulls.py`, `_without`, leaves out every unset null, whatever made it. Its check reads the value back in the writing process, where the factory still gives `None`.
- **Proposed fix:** leave a null out only if the field's declared default is `None` itself.
- `python`: `none_from_factory_changes	wrong	none_from_factory_changes.py	15`

## 4. Default factories now run at import, so a worker deadlocks, or keeps wrong settings (hang, wrong)
- **Promise:** released programs keep working. The release calls a factory only when a value lacks its field.
- **Trigger:** a module declares `service.value("cart", Cart)`. A factory of `Cart` imports that module late, as code does to avoid a cycle. With `--cached`, the factory caches a setting that the program loads after its imports.
- **Got** a worker that hangs in its import, with no message. With `--cached`, it serves, and stores carts in USD where the release stores EUR.
- **Cause:** `_defaults.py`, `_probe`, calls each factory twice on a thread, and joins that. The thread waits for the import lock of the module that is waiting for it. `Signal` and `View` build their codecs at once too, and `_field_defaults.py`, `described_default`, also calls factories.
- **Proposed fix:** probe on first use, and on the calling thread.
- `python`: `default_factory_runs_at_import	hang	default_factory_runs_at_import.py	30`
- `python`: `default_factory_caches_early	wrong	default_factory_runs_at_import.py --cached	10`

## 5. A TypeScript effect is never called if its schema makes an object with a function of its own (hang)
- **Promise:** runs in flight go on. The changelog has a step wait only if a field with a changing default is missing.
- **Trigger:** the input is `z.object({ id }).transform((it) => new Payment(it))`, and `Payment` has an arrow function as a field. A run charges before the upgrade, and is cancelled after it.
- **Got** no refund, and a paused run: "a field is missing whose default would differ at each reading". No field is missing, so no sender can mend it.
  In the codec alone, a transform that adds a method, or a text such as `"late"` from a due date, does the same.
- **Cause:** `schema.ts`, `readStable`, compares two readings with `isDeepStrictEqual`, and two closures are never equal.
- `workers`: `method-in-input-stops-effect	hang	method-in-input-stops-effect.py	15`

## 6. A TypeScript default that cannot be made 400 days ago fails its run (promise)
- **Promise:** released programs keep working. The README says that a workflow journals a default that comes from the clock.
- **Trigger:** a client leaves out a field whose default is a Snowflake id, whose generator refuses a clock that goes back. With `--prices`, the default is the price list in force, and the first list is a month old.
- **Got** a failed run: "cannot read the input of `shop/order`: the schema must not be async". In the codec alone, the package `flake-idgen` fails so for inputs, effects and rows, and its schema is described as `{}`.
- **Cause:** `schema.ts`, `readingAtAnotherTime`, reads the value again under a false `Date`. It allows for issues, but not for an exception. Zod turns the exception into a rejected promise, which `attemptExactly` takes for an async schema.
- **Proposed fix:** count an exception at the other time as "depends on the clock".
- `workers`: `past-clock-breaks-default	promise	past-clock-breaks-default.py	10`
- `workers`: `past-clock-breaks-price-list	promise	past-clock-breaks-default.py --prices	10`

## 7. A result that lacks a changing default is journaled twice, so a run that fitted fails (promise)
- **Promise:** a journal may have 16 MiB.
- **Trigger:** a step's output schema has `fetchedAt: z.number().default(() => Date.now())`, and the step leaves it to that. A run takes 100 results of 100 KB.
- **Got** a run that fails as over the limit. It succeeds on the release's SDK, and if the step fills the field (`--filled`).
- **Cause:** `run.ts`, `Run.read`, puts the whole value in the patch `tidewater.read`. By reading, so do `_run.py`, `Run.read`, and Rust's `sent_values.rs`.
- **Proposed fix:** journal only the parts that were filled in.
- `workers`: `filled-default-doubles-journal	promise	filled-default-doubles-journal.py	15`

## 8. A worker's fraction stops a linked step that takes an `f32` (hang)
- **Promise:** released programs keep working. The release's `docs/coding/values.md` demands only the digits of integers. The new page has the wait, and the changelog has no step for it.
- **Trigger:** a Python workflow sends `1 / 3` to a linked step that takes an `f32`. With `--short` it sends 0.25, and succeeds.
- **Got** a paused run: "waits for another build, since … the number 0.3333333333333333 would be rounded". No type was ever widened.
- **Cause:** `application/sent_values.rs`, `decode_sent`, takes every input of linked code for one that a Rust build has written. `value::Error::for_input` spares clusters with workers only for integers.
- `reports`, with `score.rs` beside it: `fraction_pauses_linked_step	hang	fraction_pauses_linked_step.py	10`

## 9. `task.get_coro()` gives a wrapper, so a run in flight pauses (hang)
- **Promise:** runs in flight go on, and asyncio's combinators work in a workflow.
- **Trigger:** a workflow keeps a dict from its calls to their rooms, and after `asyncio.wait` looks each finished task up by `get_coro()`.
- **Got** a paused run, with `KeyError: <tidewater._releasable.Releasable …>`, on Python 3.11 and 3.14.
- **Cause:** `_futures.py`, `Task.__init__`, gives asyncio a `Releasable`, and `Task` does not override `get_coro`.
- `python`: `get_coro_is_wrapped	hang	get_coro_is_wrapped.py	15`

## 10. An input whose validator empties a set pauses its run (hang)
- **Promise:** released programs keep working, and an acknowledged workflow ends.
- **Trigger:** a model drops blanks from `tags: set[str]`, and a client sends `[""]`, which is what `"".split(",")` gives. `["", "a"]` is still read.
- **Got** a paused run: "the list would change its length".
- **Cause:** `_models.py`, `_check_kept`, lets a set shrink only if something is left: `is_set and after`.
- `python`: `tidied_input_pauses_run	hang	tidied_input_pauses_run.py	10`

## What held
- **Three upgrades under load, with 89 faults:** killed, stopped and frozen nodes, kills of all three, and killed workers. Nodes came back on either build at random, and the faults went on through `finish-upgrade` and the change of SDK. The workers ran Python 3.13.
  They had 2,075 runs under limits, 1,174 scheduled or triggered runs under all four rules for overlaps, and 766 signals across `continue_as`.
  No run was stuck, every total matched its successes, no charge was repeated, and no idempotency key changed. Signals came once and in order. Schedules that allow or queue overlaps missed no time, and `runs_started` was exact.
  The limiter was never passed, and no permit stayed held. Calls reached only 16 of a rate of 25, and the concurrency of steps and workflows was not checked.
- **66 idioms of promises,** as written and as compiled for ES2016, with `p-map`, `p-limit`, `async-mutex` and `neverthrow`. Each ran on the old SDK, across the upgrade, on the new SDK, and through its replay, to a success and to a failure. Results and calls were the release's, but for one false leftover that is gone.
- **56 idioms of asyncio** in the same way, on Python 3.11 and 3.14. They differed by find 9, by the leads below, and by changes that the changelog lists or that mend the release.
- A hot key under uvloop kept all 500 writes.

## Leads
- Seen: a run that left an async generator early under the old SDK pauses under the new one, if it then gathers `asyncio.all_tasks()`.
- Seen: on Python 3.11, a context variable that is set inside `wait_for` now reaches the caller. The README says that it makes no task, and the changelog has no step.
- Seen: `asyncio.Task(coro, loop=…)` in a workflow pauses it with an `AttributeError`, on both SDKs.
- Read only: in Rust, a retry whose attempt rewords a refusal as its own `Failure::retryable` gave up on the release, and now repeats its earlier steps, such as a charge. Both guides allow that, and the changelog has no row.
- Read only: a Python worker that is frozen for over 30 s ends when it resumes, by `faulthandler`'s timer.
- Read only: the ingress now checks models that are nested under a list, an optional or a dataclass. A client that sends `"2"` for an integer there would get 400.
- The codec alone: a pydantic `float` that is sent as text of over 17 digits, as a `Decimal` is written, now waits. A Zod `preprocess` that throws on null loses its description, and so its 400s.
- Not run: Rust's `HttpClient`, whose change was only read, and linked Rust or TypeScript under faults during the upgrade.
