# An undo that failed was dropped, and its failure hid the run's own

**Mended.** Wrong answer.

## How it showed

One retryable refusal of an undo left a room held for good. A second `compensate` reported success. And the run ended with
the undo's failure, so a charge in doubt reached the parent as a plain, retryable one.

## Cause

Compensation took the undos off the books when it sent them. No random workload had an undo that could fail.

## Fix

An undo leaves the books (`application/debts.rs`) only when it has succeeded. Its result is entered on arrival, so it does
not matter whether the code that waited for it has been dropped, or whether two branches compensate at once.

- A retryable failure leaves it owed. A failing run tries again as `Retry::default()` would, with timers that no limit or
  cancellation stops. Trying for ever would turn a wrong answer into a run that never ends.
- Any other failure is final. One in doubt is never sent again, since that would be a new call.
- The run keeps its own reason, and adds what is left (`leftovers.rs`). That includes steps and children that ended in doubt
  for the loser of a race or a timeout, which used to be hidden too. Such a failure is in doubt. It is not retryable, or a parent would do the work
  again, and not a cancellation, which HTTP shows without a reason.

## Test

`careless/undos.rs` (three stories), `features/undos.rs`, and the errand `HoldInHaste`, whose undo refuses twice or for good.

## Cost

A run whose undo keeps refusing ends 51 s later. A parent sees `is_in_doubt()` in more cases.
