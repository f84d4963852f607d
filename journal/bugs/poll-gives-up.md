# A poll gave up because one of its steps had once been refused

**Mended.** Wrong answer.

Found by an independent test of Rust applications.

## How it showed

A step with a retry of its own was refused, and then succeeded. The poll around it said "not yet", and that was final after one try of ten.

## Cause

Any refusal marked every retry around it, whatever the attempt then failed with.

## Fix

A retry keeps the refusals that its own attempt's code was given, and stops only if the attempt's failure quotes one of them.

## Test

`tools/cases/run rust/poll_gives_up`.

## Cost

A retryable failure in wholly new words counts as the code's own, as the guide says, even if a child's refusal led to it. A run that meets this gets the runtime's patch, which is one line in its journal.
