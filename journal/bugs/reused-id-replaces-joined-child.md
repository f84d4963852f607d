# An id that was used again took a child's ending from a run that had joined it

**Mended.** Wrong answer.

## How it showed

A run joined another's payment, and was paused. The owner's id expired and was used again, with another sum. When the joiner
went on, it was told of a conflict, though the payment that it had joined had succeeded.

## Cause

Two fixes met. [One](paused-joiner-reruns-child.md) keeps a joined ending from expiring. The [other](reused-id-adopts-child.md) lets a parent's
next life replace it, and did not look for joiners.

## Fix

While another run's join is on record, the new parent's step fails, as retryable. Taking over the ending would skip the work,
and waiting could last for ever if the joiner waits for that parent. The refusal is remembered, so no copy of the step starts the child.

## Test

`an_id_that_is_used_again_does_not_take_a_childs_ending_from_a_run_that_joined_it`.

## Cost

That refusal, and a look through the dedup records whenever an earlier life's child is replaced.
