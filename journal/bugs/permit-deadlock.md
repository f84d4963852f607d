# Runs that wait for one another's permits are not shown as deadlocked

**Open.** Hang.

## How it showed

It was suspected from the guide to limits (K85), and the simulator shows it. A run holds its workflow's only permit, and awaits a child of the same workflow. Both wait until someone cancels them, and the parent does not show as paused.

## Cause

The search for cycles follows only children. A queue does not know which runs wait for those in it.

## Why it stays

Lending the parent's permit to the child would pass the limit, which is a wrong answer. So the most that can be done is to report the cycle. A request for a permit would have to carry the runs that wait for its sender, and the queue would compare those with all its holders. That has not been tried.

## Test

`a_run_that_holds_the_only_permit_for_its_child_shows_as_paused` is expected to fail.
