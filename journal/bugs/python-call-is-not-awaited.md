# A Python call with no `await` was never sent, and its run succeeded

**Partly mended.** Wrong answer.

## How it showed

In a trial of a newcomer's mistakes, and later listed as K35. `flow.call(charge, …)` as a statement charged nothing, and `if flow.call(check, …):` was always true.

## Cause

A coroutine does nothing until it is awaited, and Python only warns.

## Fix

A coroutine or a chain that is let go by the very statement, condition or comparison that made it pauses the run, with the file and the line. Nothing of that activation is journaled, so the run goes on once the `await` is deployed. A replay does not pause, since an earlier SDK may have got past the mistake.

A call, a chain or a child also pauses the run if it goes to a local variable that the function never uses, or only tests, compares with a constant or formats. The function's bytecode shows that no path could await it.

A call that is kept in any other way, as in a list, cannot pause the run, since two histories look alike. In one the code has forgotten the call, and in the other it has built a call that it then did not need, as the released guide allows.
So a run that returns names, in its result's notes, each step, child and signal that it has made and never awaited. The worker sends the names as patches, which a node ignores [until the upgrade is finished](unsent-call-doubts-old-parent.md). A failure names none, since that would put it in doubt.

A coroutine of the workflow's own is named by its function, as `notify()`. Python tells of one as it frees it. Those that are still held at the end, by another task, by a traceback or by code that calls `continue_as`, are found by a search of the frames' variables (`_kept_coroutines.py`).
A run that continues hands up to 16 names to its successor. They travel in front of its other lists and are kept apart from them, since any of those puts a failure in doubt.

## What is left

The search looks at 2,000 values. A coroutine is not named if it lies beyond those, or if only a global, a closure of a function that is not running, or a cycle of garbage holds it.

## Test

`sdks/python/tests/test_unawaited.py` has both histories, and `test_kept_coroutines.py` the coroutines. `tools/cases/run reports/listed_call_is_not_named reports/continued_call_is_not_named` shows the notes.
`test_a_coroutine_that_only_a_cycle_holds…` is expected to fail.

## Cost

Python notes the origin of each coroutine that a workflow makes. Each function that makes a call has its bytecode read once. A run that builds spare calls on purpose has them in its notes too.
The search is made at each `continue_as`, and at a `return` that leaves other tasks.
