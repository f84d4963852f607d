# A doubt that came out of a join behind another failure was hidden

**Mended.** Wrong answer.

## How it showed

The usual way to use a join is `let (a, b) = flow.join(..).await; a?; b?;`, or to collect the results of `join_all`. Either passes on the first failure and drops the rest.
A run whose room was refused, and whose fax had given up in doubt, failed as a plain, retryable refusal, so a client or a parent would send the fax again. A cancelled run with two children
was reported as cleanly cancelled, though the second had failed to undo its steps.

## Cause

A failure in doubt counted as the code's own to report once the code had been given it. A join gives it several, and it can return only one.

## Fix

A run that fails names the steps and children that ended in doubt inside a `join` or `join_all`, as it does those in the loser of a race, and its failure is then in doubt.
It cannot see what the code made of them, and saying that some work may stand is the safe mistake. A doubt that is awaited by itself is still the code's own to report, as it always was.
So is one that the code gathers with a combinator of its own: the runtime hands each result over by itself, and cannot see the rest.

## Test

`and_one_that_came_out_of_a_join_behind_a_plain_failure` and the one after it, in `features/undos.rs`.

## Cost

A run that dealt with such a doubt itself, and fails later, is in doubt all the same. One that passes it on has it named a second time. No format changes.
