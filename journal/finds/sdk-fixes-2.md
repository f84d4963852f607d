# The SDKs' later fixes

An independent test of the Python and TypeScript fixes since `e8416c4f`. The scripts are in `tools/cases/reports`. Each find showed in every run, at least twice, with no fault but a deploy,
and passes with `--control`. The first four are regressions: neither the SDKs of `e8416c4f` nor those of the release `6fd6bd7e` show them on today's nodes.

## 1. A late read undoes a TypeScript step's write

**Loss.** A step's writes are atomic and stand. But if a handler begins to read a row that lacks a changing default, and writes or removes it before the answer comes, the old row is written back. A voucher paid twice.
`State.get` notes the filled row, and `storeDefaults` writes it last. Case: `late_read_undoes_write`. [Mended](../bugs/late-read-undoes-write.md).

## 2. A side that reports two stages charges after its timeout

**Wrong.** A loser sends nothing more. But one that reports each of two stages by `.then(resolve)` charges 1.5 s after it has lost. `noteHandler` takes the first stage for a queue's job, and the second for the next.
Case: `second_job_outlives_timeout`. [That fix is undone](../bugs/then-resolve-outlives-timeout.md), and so is the one for `resolve(job.finally(next))`, which did the same against a stand-in for the node.

## 3. A step waits for a field that its type has

**Hang.** A run pauses only if no worker fits. But a step that replaces an item with a null waits for good if a Zod schema leaves nulls out, or a pydantic model has renamed the field.
`withUnknownNulls` and `with_unknown_nulls` take any refusal of a trial value for an unknown field. Cases: `known_null_stops_step`, `renamed_null_stops_step`. [Mended](../bugs/known-null-stops-step.md).

## 4. A new field whose default is an enum's member pauses replays

**Hang.** A replay may gain a field at its default. `_without_computed_defaults` leaves another module's enum out of the manifest. Case: `enum_default_pauses_replay`. [Mended](../bugs/enum-default-pauses-replay.md).

## 5. A job that a helper function announces still outlives its timeout

**Wrong.** As 2, but by `resolve(job)`, at the end of a function whose promise another has returned. `e8416c4f` has this too, and the release does not. Case: `helpers_job_outlives_timeout`. Open.

## Costs that were kept

- After an optional field that is null is removed from a list's items, a step that drops one item and adds another waits until the field is retired. The release ran it, and its guide asks to retire only filled fields. The alternative loses data.
- A queue that returns its first job as it is pauses its run behind a loser, as in the release. `e8416c4f` ran it, but could not tell it from a loser that charges.

## What held

- Two storms, in Python and in TypeScript, on rows that lacked a random default: 75,144 requests, 5,624 rows, and 43 kills and pauses of nodes and workers. Each row had one default, and each increment counted once.
- A step that waits for an unknown null goes on once the field is retired, also with strict schemas.
- Against a stand-in for the node, 339 losers with jobs of their own, and 125 queues behind a loser. `p-limit` 2, 3, 5 and 6 and `async-mutex` go on. `p-queue` and `promise-limit` pause in every build.

| SDK | losers that send a step | queues that pause |
|---|---|---|
| `6fd6bd7e` | 0 | 105 |
| `e8416c4f` | 113 | 55 |
| as tested | 48 | 30 |
| as repaired | 11, all among the 113 | 61 |

## Leads

These come from reading alone.

- `retiring` names a field by its path, which has a record's keys. So a null field of a record's values cannot be retired, and must stay in the schema.
- The room for stored defaults counts no overhead for the step's own writes, so thousands of small ones might pass the limit together with them.
- A Python run should pause wrongly if a built-in such as `map` makes its calls within `_ = asyncio.gather(*…)`.
