# A workflow that looked at its tasks met the SDK's own objects

**Mended.** Hang.

Found by [an independent test of released programs](../finds/released-programs-2.md).

## How it showed

Three programs that run on `6fd6bd7e` were paused.

| the workflow | cause | fix |
|---|---|---|
| looks a task up by `get_coro()` | asyncio held the wrapper by which the SDK releases a coroutine | `get_coro` gives the coroutine inside |
| leaves an async generator early, and gathers `all_tasks()` | the SDK's task for the clean-up was among them, and fails under an old journal | that task is not registered |
| sleeps or sets a label in a task made by `asyncio.Task(...)` | the SDK took every task for one of its own class | such a task counts as none |

## Test

`sdks/python/tests/test_task_introspection.py`, and `tools/cases/run python/get_coro_is_wrapped`.

## Cost

A task made by `asyncio.Task(...)` still raises when a call, a child or a signal gives it a result, as on `6fd6bd7e`. Python lets nobody change that task's class, so the SDK cannot see who reads its result.
The reason now names `create_task`. At first the command was refused before it was sent, [which gave wrong answers](plain-task-does-not-wait.md).
