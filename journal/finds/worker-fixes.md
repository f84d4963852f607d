# The fixes of the SDKs, workers and effects

An independent test of the fixes since `40b120d8`. The scripts are in `tools/cases/reports`. Each find showed in three runs of three, with no fault but a worker's restart,
and passes with `--control`. The first ten are regressions: neither `40b120d8` nor the release `6fd6bd7e` has them.

## 1. A missing TypeScript result no longer fits a nullable field

**Promise.** Programs must keep working. A workflow that puts a lookup's missing result in a `nullable()` field now fails as a defect, after its charge, since `undefined` used to arrive as null and now travels as itself.
Case: `missing_result_fails_run`.

For the same reason, a handler that is given `undefined` and stores it now removes the row, where it stored null. No document of the release promised that null, and the fix cannot keep it, so this has no case.

## 2. A Zod default is transformed twice

**Wrong.** A workflow's input has a default of 5 dollars that its schema turns into cents, and another field that is filled in at random. The code reads 50,000 cents.
`stabilized` puts every field of the schema's output back into the JSON, and the code is given a reading of that. Case: `default_is_transformed_twice`.

## 3. A constant that a Zod schema looks up is copied

**Wrong.** A schema turns a plan's name into one of the program's constants. `plan === PLANS.free` is now false, and a free plan costs 900.
`unshared` copies the whole reading, and not only its defaults. Python likewise copies a default that is a frozen constant, so `is` fails.
Cases: `constant_is_copied`, `constant_default_is_copied`.

## 4. A replay sets a pydantic model's unset fields

**Wrong.** A signal is a model of changes, which a validator stamps with the time. The code applies the fields that were set. After a worker's restart, a booking for four seats has one.
The journaled reading has every default written out, so the replay finds them all set. Case: `replay_sets_unset_fields`.

## 5. A side that has timed out goes on to charge

**Wrong.** A loser's timer is withdrawn, and it sends nothing more. But a side that ends in `.then(resolve)`, for a promise of the workflow's, charges 1.5 s after its timeout. The run answers "expired", and names the charge.
`noteHandler` takes it for a job that a queue runs for someone else. It takes an earlier race in the same run, after which `promise.constructor === Promise` is false too. Case: `then_resolve_outlives_timeout`.

## 6. Trying one gathered child again cancels the other

**Wrong.** A child starts once, and an equal input joins it. One of two gathered Python children fails. The code tries it again, and then joins the other. That one has been cancelled, and the parent ends as
"cancelled", which nobody had asked for. Any string or integer that two inputs share makes one child the other's second try. Cases: `retry_cancels_sibling_child`, `fallback_cancels_sibling_child`.

## 7. Two signals of a few bytes hang a run with a large journal

**Hang.** A parent with 13 MB of results awaits a child, which sends it two signals. The second is refused for ever, since past 12 MiB only one may be unread, whatever its size. Case: `small_signals_wait_for_ever`.

## 8. A successor's own defect pauses it

**Hang.** A run whose call is refused fails as a defect. After `continue_as` it is paused for good instead, if that is its first call.
The node takes any defect in a successor's first decision for an input that cannot be read. Case: `successors_defect_pauses`.

## 9. A `resolve` that is a `functools.partial` keeps a Python worker from starting

**Crash.** `at_most_once` raises `TypeError`, since it now asks `typing.get_type_hints` about the second parameter. Case: `partial_resolve_stops_worker`.

## 10. A default that differs between processes reverts a deploy

**Promise.** Builds that declare the same code count as one manifest. Python now puts a dataclass's defaults in it, so with a default such as the host's name, each process brings a new one.
An old worker that starts during a deploy puts the old build in force, and the new build's workflow gets 404. Case: `default_reverts_deploy`.

## 11. A side that has called `resolve(job)` goes on to charge

**Wrong.** As 5, but the side resolves the workflow's promise with its job. `40b120d8` has this too, and the release does not. Cases: `adopted_job_outlives_timeout`, `later_job_outlives_timeout`.

## What held

- Two storms of 27 and 30 faults on nodes and workers, with 67,000 requests. They broke only the rule of the known `record/history_lacks_cancellation`.
- Python runs with `wait_for`, `gather` and cancelled children went on through an upgrade of the SDK, and then of the nodes, from `6fd6bd7e`.
- `undefined` in inputs, rows, effects, children, signals and views, through a restart. Repeated requests that spell it as null. The new SDK on the release's nodes.
- A journaled reading of 500 KB. A step that kills its worker is still found in four deaths. Eight `attempts` became nine through a leader's death, as documented.
- Dropped runs that catch everything, on Python 3.11, 3.12 and 3.13. Nine ways of awaiting a result through `Promise.resolve`.
- The reply to a kill has the event that the console now looks for, in seven states of a run. The console itself was only read.

## Leads

These come from reading alone.

- A pydantic or Zod default that differs between processes should revert a deploy as in 10, also in the release.
- A null in a field that has been retired is now written back for ever.
- A journaled reading has the fields of the build that made it, so its run may wait for that build after a deploy is rolled back.
- A request that makes a worker close its own connection, and dial again, is never held back.
