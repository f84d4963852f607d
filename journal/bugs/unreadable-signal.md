# A signal that was acknowledged was dropped, if a later build could not read it

**Mended.** Wrong answer.

## How it showed

An approval was acknowledged as durable, and waited in a run's inbox. A build that had changed its type came to take it. The code was
given a failure, the signal was used up, and the loan was refused for good. Going back to the earlier build did not help.

## Cause

`flow.signal` passed a decoding error on to the code, where it looks like a cancellation or any other reason to give up. A step's or a child's
result had been mended of the same, and signals were missed.

## Fix

The run pauses, as it does for a result. Its journal keeps the signal, and it goes on under a build that can read it.

## Test

`a_signal_that_a_later_build_cannot_read_waits_for_one_that_can`, in the simulator's `features/unreadable_results.rs`.

## Cost

A program that sends a signal with another type than its workflow expects now pauses that run, where it failed it. The HTTP routes refuse such a body.
