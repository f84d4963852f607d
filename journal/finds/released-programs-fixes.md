# The fixes for programs of 6fd6bd7e

An independent test of [those fixes](released-programs.md), from `ec3d2390` to `7663c1d6`, on three real nodes with Python and TypeScript workers.
Each script showed its bug in 3 runs of 3, and its control passed. All but find 5 are regressions: their scripts pass at `ec3d2390`.

| | kind | what happened | cases |
|---|---|---|---|
| 1 | wrong | [An omitted `uuid4` id changed at a replay](../bugs/omitted-default-is-not-journaled.md), if the model also had a `SecretStr` or a `serialization_alias`. So did a Zod default that became an instance of a class. | `python/default_beside_secret_changes`, `python/default_beside_alias_changes`, `workers/default-instance-changes` |
| 2 | loss | [A step that applies only the set fields wiped the others](../bugs/undo-sets-unset-fields.md), if its undo took no input, or another type. | `python/undo_makes_patch_wipe_field`, `python/typed_undo_makes_patch_wipe_field` |
| 3 | hang | [An effect waited for a default of a union's other member](../bugs/other-members-default-stops-effect.md). | `python/other_members_default_stops_effect` |
| 4 | wrong | [An idempotent charge was made twice](../bugs/dated-name-charges-twice.md), under default names that began with the date. | `workers/dated-name-charges-twice` |
| 5 | promise | [A first step with no hint missed an unset null](../bugs/undo-sets-unset-fields.md), which the release sends. | `python/untyped_step_misses_unset_null` |

Finds 1 and 4 break the promise that killing a worker costs only time. Finds 2 and 5 break "a value comes back as it was written, is refused, or waits". Find 3 breaks the promise that an acknowledged workflow ends.

## What held
- Against a scripted node, the new SDK replayed the release's journals of about 10,000 generated Python programs on each of 3.11 and 3.12. They had task groups, `timeout` and `wait_for`. No replay differed, and no program paused that the release runs.
- The same goes for 11,704 TypeScript programs with `then`, `catch` and `finally`. None undid a step whose result its code had logged. Fifteen undid a step that the release keeps. The four shortest were read, and each is a loser.
- On real nodes, 40 steps that waited for a missing default held up no other call of their effect. After a deploy, each made one call.
- Zod's omitted dates, transformed ids, and defaults in lists and nested objects were the same after a worker's kill, in an input and in a signal.

## Leads
- Read only: `record` reads a missing time anew, so it stores another than `call` has sent. The release does the same.
- Read only: a default time that is a bare number, such as `time.time_ns`, passes for a time even if the code uses it as the call's name.
- The codec alone: an effect waits for a missing nested model whose only changing default is a time.
- Not tried: generated programs on Python 3.13 and later, schedules, and faults of nodes.
