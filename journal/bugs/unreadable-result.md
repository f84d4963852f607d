# A charge whose result the workflow could not read passed for a refusal

**Mended.** Wrong answer.

## How it showed

An effect returned a value that the workflow's type could not read, as a skipped field or a new variant in an upgrade
brings about. The workflow got a plain failure, and charged a second card.

## Cause

The error of decoding a *successful* result was handed to the code as the step's failure. The same went for children.

## Fix

The run pauses, with a reason that names the step. The result is in its journal, so a build that can read it goes on from
there. A failure in doubt would have been true too, but it would undo a run that a finished upgrade completes.

## Test

`a_charge_whose_result_the_workflow_cannot_read_is_not_taken_for_a_refusal`, and `features/unreadable_results.rs` for a child.

## Cost

Such a run waits for a mended build or a kill, where it used to end.
