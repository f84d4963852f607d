# Cancelling a run that had only joined a child cancelled the run that started it

**Mended.** Wrong answer.

## How it showed

Two orders shared a child. The second was cancelled, or its wait timed out, and the first ended as `cancelled`.

## Cause

A child took a cancellation from any run that waited for it. No random workload had two runs with one child.

## Fix

It takes one only from the run that started it. Another's is answered with a failure, and on that the joiner's home closes
its wait. The child's home could not do so, since it forgets who waits when its leader changes.

## Test

`cancelling_a_run_that_only_joined_a_child_does_not_cancel_the_run_that_started_it`, and the errand `Share`.

## Cost

None.
