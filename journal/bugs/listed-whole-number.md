# After a restore, a call that was listed with 100 did not agree with an input of 100.0

**Mended.** Wrong answer.

## How it showed

In the comparison of a list's terms. A float is written as `100.0`, but JavaScript and many other tools write that number as `100`. With such a list the very same payment
was taken for another, and its step would fail in doubt although the outside had an answer.

## Cause

Terms were compared by their spelling, in which a float keeps its point. Inputs and idempotency keys already overlooked it.

## Fix

Terms overlook it too. Every other digit [still counts](long-numbers-pass-for-same.md).

## Test

`a_whole_number_is_the_same_with_or_without_its_point` in `backup/terms.rs`.

## Cost

None.
