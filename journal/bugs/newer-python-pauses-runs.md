# A run that moves from Python 3.11 to a later version can pause

**Open.** Hang.

## How it showed

Found by an independent test of the Python SDK. Runs that waited in `gather(wait_for(…), wait_for(…))` did not fit their journals on 3.12.

## Cause

`wait_for` makes a task only in 3.11, so the commands are numbered in another order.

## What is left

All of it. The SDK would have to replace `wait_for`, and a journal does not say which Python wrote it. Keep a worker on 3.11 until those runs have ended.

## Test

`tools/cases/run python/newer_python_pauses_runs` is expected to fail.
