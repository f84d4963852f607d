# In Python, a second try did not wait for a child that the code had given up

**Mended.** Lost data.

## How it showed

Found by an independent test of services in Python and TypeScript. A run succeeded while its room was free: the child's undo had reversed the second hold.

## Cause

`cancel()` sent its `drop` a turn after the new step. A failed `gather` did not drop its open child until the run's end.

## Fix

The drop of an earlier child goes first in its decision. A failed `gather`'s child is dropped once the code begins a step with an undo, or another child, that has a key from its input. Dropping it at once would make a retry under the same id join a cancelled run.

## Test

`tools/cases/run python/second_try_passes_cancelled_child python/failed_gather_keeps_child`, and `sdks/python/tests/test_revocation.py`.

## Cost

Code that awaits such a step, and only then joins the child again, finds the child cancelled.
