# A poll gave up because one of its steps had once been refused

**Mended.** Wrong answer.

Found by an independent test of Rust applications.

## How it showed

A step with a retry of its own was refused, and then succeeded. The poll around it said "not yet", and that was final after one try of ten.

## Cause

Any refusal marked every retry around it, whatever the attempt then failed with.

## Fix

A retry stops only if its own attempt's code was given a refusal. At first the attempt's failure also had to quote it, [which repeated charges](reworded-refusal-charges-again.md).

## Test

`tools/cases/run rust/poll_gives_up`.

## Cost

A run that meets this gets the runtime's patch, which is one line in its journal.
