# A child that was kept for a later join reversed a fallback

**Mended.** Lost data.

## How it showed

Found by [an independent test of the fixes of kept children and permits](../finds/kept-children-and-permits.md), before any release had it. A Python `gather` of a hotel and a flight failed, and a fallback held the flight's seat.
The code then joined the flight and caught its failure. The run succeeded with no note, and the seat was free. It was also free if the code stopped waiting for the flight after a second.

## Cause

[A child is kept](retry-cancels-sibling-child.md) if the code is sure to join it. The SDK took any repeat of the expression for such a join. But the child's undos are harmless only if the run cannot succeed after them.

## Fix

The rule is narrower (`_later_joins.py`). Otherwise the child is given up before the fallback, as it was before.

- The join is awaited at once, and no handler around it leads to a success.
- Until the join, the code awaits only its flow and has no other task of its own code, since a helper or a task may call `continue_as`.
- The id is made of constants, local variables and their `.id`. One from a list or another attribute can change with no assignment.

A deploy that takes the join out while a child is kept still lets that child's undos run after the fallback.

## Test

`tools/cases/run child_reverses_fallback`, and seven histories in `sdks/python/tests/test_kept_children.py`. All failed before the fix.
That file's `joins_on_both_branches` had caught the join's failure and returned, which is this bug. It now raises, and the old form must give the child up.

## Cost

Fewer programs keep their child. The others' joins fail as a defect that says why.
