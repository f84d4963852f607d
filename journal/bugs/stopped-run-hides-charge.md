# A run that was stopped after a charge ended cleanly

**Mended.** Wrong answer.

Found by an independent test of Rust applications.

## How it showed

A run was cancelled, or passed a limit, after a charge with no undo. Its client saw a clean end, which says that it is safe to order again. The same happened to a retried chain that was cancelled between two tries. A child that charged and passed on a refusal was tried again by its parent, and charged three times.

The generator of random workflows then found the form in which the code passes on `not sent`.

## Cause

A success that the code had received was its own affair, though the code had not chosen to fail.

## Fix

A run that was cancelled, has passed a limit, or fails with a reason that quotes a refusal names every effect and child that stands, has no undo and is not accounted for. A chain that is cut off between tries leaves its steps unheard. A refusal that a run passes on is not retryable if any step stands.

Such a cancellation keeps the status `cancelled`, and has `in_doubt` and a reason. The first version made it `failed`, which would have broken every client that waits for `cancelled` after a mail.

## Test

`tools/cases/run rust/stopped_run_hides_charge`, `tools/cases/run rust/cancel_cuts_chain`, `tools/cases/run rust/retried_child_charges_again`, `features/twins.rs` and the generator.

## Cost

`charge?; ship?` fails in doubt. So does a run whose effect only read, unless that went through `accounted_for`. Endings have one more kind of failure, from runtime version 23 on. Until then such a run ends as `failed`.
