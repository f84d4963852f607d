# In a rolling upgrade, a charge that was made was reported failed if the effect's answer had a new type

**Mended.** Wrong answer.

## How it showed

A leader with the old build handed over with a call under way, and passed the answer on. The new build could not read it, so the step
failed and the undos ran, after one real charge. With a crash in place of the handover, the run succeeded.

## Cause

The successor recorded whatever bytes it was passed.

## Fix

It uses an inherited answer only if reading it and writing it again gives the same bytes. Reading alone would not do: fields go by name, so
`{paid: true}` reads as `{receipt: None}`. Otherwise it calls `resolve`. The call has ended by then, so that closes nothing.

## Test

`features/inherited_answers.rs`.

## Cost

A needless `resolve` after a handover, for an answer that has no one encoding, such as a `HashMap`.
