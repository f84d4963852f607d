# A child that was kept for a later join reversed a fallback

**Mended.** Lost data.

## How it showed

Found by [an independent test of the fixes of kept children and permits](../finds/kept-children-and-permits.md), before any release had it. A Python `gather` of a hotel and a flight failed, and a fallback held the flight's seat.
The code then joined the flight and caught its failure. The run succeeded with no note, and the seat was free. It was also free if the code stopped waiting for the flight after a second.

## Cause

[An attempt at another bug](retry-cancels-sibling-child.md#what-is-left) kept a child if the workflow's bytecode was sure to join it. It took any repeat of the expression for such a join. But the child's undos are harmless only if the run cannot succeed after them.

## Fix

That attempt is undone, so the child is given up before the fallback. [The patch](../kept-children.patch) has its code and its tests.

A narrower rule was built first, and passed both cases. It wanted a plain `await` whose failure fails the run, no helper or other task before it, and an id that cannot change.
But by reading, a deploy that takes the join out while a child is kept still lets that child's undos run after the fallback. No reading of today's code can know tomorrow's, and a join that fails and says why is the lesser bug.

## Test

`tools/cases/run child_reverses_fallback`. Both cases failed while children were kept.

## Cost

The other bug stays open.
