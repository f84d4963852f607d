# After a restore, a child with a random id charges again

**Open.** Wrong answer.

## How it showed

An independent test of backups found it. The call was listed under the child's id, and the parent, run anew, gave its child another.

## Cause

No run ever has the listed id again.

## Why it stays

The list names neither the parent nor anything that the new child has. The same line is right for another parent's child, whose charge must not stand in for this one. The guide now says to list such a call under an ancestor. That is a correction, and not a fix.
An independent reader agreed that no match is possible, but not that the second charge must be silent. Naming the unmatched line has not been tried.

## Test

`tools/cases/run operator/random_child_id_charges_again`.
