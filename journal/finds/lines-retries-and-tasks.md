# Lines, reworded refusals and Python's tasks

An independent test of [three](../bugs/eager-tasks-lose-writes.md) [recent](../bugs/reworded-refusal-charges-again.md) [fixes](../bugs/python-tasks-show-the-sdk.md), on three real nodes.
Both finds are regressions from `6fd6bd7e` that the third fix had left. [Both are mended](../bugs/plain-task-does-not-wait.md).

## 1. A task made by `asyncio.Task` does not wait for its signal (wrong)
- **Promise:** programs of `6fd6bd7e` keep working, and their runs in flight go on.
- **Trigger:** a workflow watches for a signal in such a task, and looks only at `done()`.
- **Got** the branch for a signal that nobody had sent. A run in flight paused, on each of four versions of Python.
- **Cause:** `_run.py`, `result_of`, raised before it sent the command.
- `python`: `plain_task_does_not_wait	wrong	plain_task_does_not_wait.py	15`

## 2. On Python 3.11, such a task cannot call through `wait_for` (hang)
- **Got** a paused run, which succeeds on `6fd6bd7e`.
- **Cause:** `_wait_for.py`, `_choose`, ran the work in the caller's task, which can get no result.

## What held
- **Hot keys.** Nine loads confirmed 34,305 deposits, each load's to one key, among reads without hints, slow steps and refusals. Every balance came once, and the totals were right.
  They had Python workers with and without eager tasks, TypeScript workers, both of `6fd6bd7e`, and the SDK that answers in reverse. Three of the loads had 22 kills and pauses in all.
  Rust workers of this build and of `6fd6bd7e` shared another 4,800 deposits.
- **Retries.** 17 forms of attempt ran linked and in a worker. No run in flight of `6fd6bd7e` paused, or made a charge more than it does there.
  Those of the unreleased `daa18448` paused if they had already repeated an attempt that now gives up, and made no further charge.
- **Introspection.** After the repair, 32 workflows did the same as on `6fd6bd7e`, new and in flight, on Python 3.11, 3.12, 3.14 and 3.15. Only a task's class name and the reasons for pauses differ.

## Leads
- An attempt that charges, and then turns a step's last refusal into a retryable failure, charges once for each attempt. `6fd6bd7e` does the same, since that refusal is not retryable. The guide now spells it out.
- A `TaskGroup` in a task made by `asyncio.Task` pauses its run with an `AttributeError`, as on `6fd6bd7e`.
- Loops other than asyncio's own were not tried.
