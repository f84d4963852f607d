# After a restore, a child with a random id charges again

**Partly mended.** Wrong answer.

## How it showed

An independent test of backups found it. The call was listed under the child's id, and the parent, run anew, gave its child another.

## Cause

No run ever has the listed id again.

## Why the charge stays

The list names neither the parent nor anything that the new child has. The same backup and the same line come of losing another parent's child, whose charge must not stand in for this one. The guide says to list such a call under an ancestor. That is a correction, and not a fix.

Deriving a run's random numbers from its id was rejected: an id that is used again after its retention would draw the same ones, and ids from the clock would still differ. So was putting in doubt every new child whose call looks like an unmatched line, which would fail all orders of that amount for a week.

## What is fixed

A child's id may be left out, and is then [derived from its parent's](../safe-defaults.md), so that it is the same after a restore. Only code that makes a random id by itself is left.

The first charge was passed over in silence, since only a run's ending named its listed calls. A restore now puts each listed id that has no run into the index of runs, under the label `restore:unmatched`. A search for it names the calls, until a run takes the id.

## Test

`a_listed_call_is_named_until_a_run_takes_its_id`. `a_child_with_a_random_id_is_told_from_another_parents_child` has the two histories that look alike. It and `tools/cases/run operator/random_child_id_charges_again` are expected to fail.

## Cost

Two small rows for each such id.
