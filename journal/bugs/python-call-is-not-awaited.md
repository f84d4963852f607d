# A Python call with no `await` was never sent, and its run succeeded

**Partly mended.** Wrong answer.

## How it showed

In a trial of a newcomer's mistakes, and later listed as K35. `flow.call(charge, …)` as a statement charged nothing, and `if flow.call(check, …):` was always true.

## Cause

A coroutine does nothing until it is awaited, and Python only warns.

## Fix

A coroutine or a chain that is let go by the very statement, condition or comparison that made it pauses the run, with the file and the line. Nothing of that activation is journaled, so the run goes on once the `await` is deployed. A replay does not pause, since an earlier SDK may have got past the mistake.

A call, a chain or a child also pauses the run if it goes to a local variable that the function never uses, or only tests, compares with a constant or formats. The function's bytecode shows that no path could await it.

What is left: a call that is kept in any other way, as in a list, and never awaited. The same goes for a wait, or a coroutine of the workflow's own, in a variable. Two histories look alike there. In one the code has forgotten the call, and in the other it has built a call that it then did not need, as the released guide allows.

## Test

`sdks/python/tests/test_unawaited.py` has both histories. `test_a_call_that_is_put_in_a_list_and_never_awaited_leaves_a_trace` is expected to fail.

## Cost

Python notes the origin of each coroutine that a workflow makes. Each function that makes a call has its bytecode read once.
