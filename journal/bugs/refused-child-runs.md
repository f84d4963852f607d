# A child that was refused as a conflict ran all the same

**Mended.** Wrong answer.

## How it showed

A parent asked for a child whose id had an ending with another input. The answer was held up, the ending expired, and a copy
of the step found the id free. The parent was told of the conflict, and the child made its payment.

The generated `PUT` had the same shape. It asks again after a timeout, and passed on a 409 while copies of its first request might be under way.

## Cause

A step that joined a child kept the child's ending from expiring, but one that was refused left no record.

## Fix

A refused step leaves the same record as one that joins. A cancellation leaves it for the wait that it cancels, so that a late
copy of that wait cannot start the child anew either. After a timeout, the route answers a conflict with 503.

## Test

`a_child_that_was_refused_as_a_conflict_never_runs`, and `a_start_that_has_timed_out_is_not_then_told_of_a_conflict`.

## Cost

One small log record for a conflict, and that ending is kept until the refused run is over.
