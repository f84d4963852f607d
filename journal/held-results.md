# Which results a Python or JavaScript workflow gives up

## The problem

A worker tells the node `drop` for a result that its code will never have, and the node undoes the step or gives the signal back. Both SDKs answered from one guess, "received".
Independent tests showed it wrong both ways: rooms were released under code that had read them, and charges and signals vanished.

## The rule

A result is *held* until it is *taken* or *revoked*, once. Only revoking sends `drop`, and a revoked result never yields its value.
Whether a taken result reached the workflow's end is still inferred, but that only sends `lost`, which names the step.

| | holds | takes | glimpses |
|---|---|---|---|
| asyncio | `gather`, `shield`, `wait_for`, a task of one call | `await`, `result()`, `wait`, a `TaskGroup` that succeeds | `done()`, `cancelled()`, a callback |
| JavaScript | the four combinators, `flow.race`, and `catch` for a signal | a callback for success, and so `await` | `finally`, and `catch` for a step |

## Choices

| question | options | chosen, and why |
|---|---|---|
| When is a finished task revoked after `cancel()`? | At once; at the run's end; when the code asks for the same signal or step again. | The last. The first breaks the idiom of cancelling all tasks and then reading those that had ended. The second keeps a signal from the next wait. |
| Is a nested `gather` still readable? | Ask the garbage collector; treat it as a cancelled task, unless something else waits for it. | The second. No replay repeats the time of a collection. |
| What does a failed `gather` drop at once? | All that is open; only signals and steps with undos. | The second. Dropping a child cancels it, and a retry under the same id would join a cancelled run. |
| What does `catch` return? | A task; a plain promise. | A plain promise. Awaiting a subclass takes two more turns, which reorders the commands of runs in flight. |
| How is a read of a plain promise seen? | The `init` hook; a getter for `constructor`. | The getter. `for await` tells the hooks nothing, so a step that it had read would be undone. |

Where old and new code differ in what they run, the SDK asks a patch of its own, so a journal without it replays as it was written.

## Wrong guesses

- That a JavaScript signal is taken when its task settles under an `await`. The run can end in the two turns before that code resumes. Such a signal is listed.
- That a failed `gather` may give up any gather inside it. Other code may be awaiting that one.

The generator found both. An independent test of the fix found three more:

- That a finished `gather` may be revoked as soon as it is cancelled. Code may await it later.
- That a loser may be stopped for good. A lock or a memo that it has made is then never settled for other code.
- That all results of a combinator's losers may be named. The winner may have awaited the same one.

## The generator

`sdks/conformance/cases/test_random_workflows.py` plays random workflows against real workers. Each row is 4,000 seeds.

| SDK | a read value is dropped | a result is hidden | a replay differs, or the run pauses |
|---|--:|--:|--:|
| `6fd6bd7e`, Python 3.11 | 3 | 127 | 11 to 14 |
| `6fd6bd7e`, Python 3.14 | 3 | 135 | 12 to 14 |
| `6fd6bd7e`, TypeScript | 4 | 98 | 0 |
| with this rule, all three | 0 | 0 | 0 |

The new SDKs also replayed those old journals, cut at each decision, with the same commands and every journaled `drop`.
