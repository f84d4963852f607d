# The generated routes showed a failure in doubt as any other, and a kill left out a child's doubt

**Mended.** Wrong answer.

## How it showed

A run that was killed after its charge, or whose refund had failed, was answered `"status": "failed"`, like one that had undone
everything. Only the words of its reason differed, so a program could not tell that ordering again might pay twice.

A kill listed the effects that had given up, but not a child that had ended in doubt after its parent stopped waiting for it.

## Cause

The routes dropped the kind of a failure, but for a cancellation. The kill left out every child, meaning only those that still run.

## Fix

Such an answer has `"in_doubt": true`. Its status stays `failed`, so no client meets one that it does not know. A kill lists the
children that ended in doubt or were killed.

## Test

`a_failure_that_may_have_left_work_behind_says_so`, on real processes, and `a_child_that_ended_in_doubt_after_its_timeout_is_listed`.

## Cost

One more field, in those answers alone.
