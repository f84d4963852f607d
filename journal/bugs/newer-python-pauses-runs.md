# A run that moved from Python 3.11 to a later version could pause

**Mended.** Hang.

## How it showed

Found by an independent test of the Python SDK. Runs that waited in `gather(wait_for(…), wait_for(…))` did not fit their journals on 3.12.

## Cause

`wait_for` makes a task only in 3.11, so the commands are numbered in another order.

## Fix

In a workflow, `wait_for` awaits its argument directly on every version, and the run journals the patch `tidewater.wait-for`. The SDK replaces the function's code, since an application may have imported it by name.

A journal of an earlier SDK does not say which Python wrote it. Such a run keeps its Python's own `wait_for`, and should end before Python is upgraded.

## Test

`tools/cases/run python/newer_python_pauses_runs`, and `test_wait_for_sends_its_commands_in_one_order…` in `sdks/python/tests/test_workflows.py`. `tests/combinators.py` printed the same digests on 3.11, 3.12 and 3.13.

## Cost

One patch for each run that uses `wait_for`, and one more frame in every `wait_for` of the process.
