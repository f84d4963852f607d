# Equal values with many flattened sets had different digests

**Mended.** Wrong answer.

## How it showed

A comparison of digests suggested that a hash set in a value with over 64 arrays pauses a replay (K80). A plain `HashSet` does not, since it is written sorted.
One in a flattened variant still had a new digest at each reading, if another variant had a list under the same name. An idempotency key contains that digest.

## Cause

Such sets are sorted in a second pass over the text, which a digest left out. With so many arrays, it could not find them by trial either.

## Fix

A digest begins from the same text that is stored.

## Test

`value/tests/many_sets.rs`.

## Cost

Digesting a value with a flattened variant and an array takes up to 32 more readings, as writing it does.
