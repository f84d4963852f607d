# In a list of enums with both a tuple and a set, different inputs joined and equal ones conflicted

**Mended.** Wrong answer.

## How it showed

With one build and no fault. `[Pay(5, 5), Notify({0, 2})]` joined the run of `[Pay(5, 2), Notify({2, 0})]`, and a retry of
`[Pay(3, 2), Notify({5, 3, 1})]` got a conflict. Either came and went with the order of the hash set. It took an enum whose
variants put their contents under one name: an untagged one, one with `content`, or a tagged one that uses a field's name twice.

## Cause

A start leaves out the parts of an input that another build must have written, since this one would write them otherwise. It
names a part by its path, and places in a tuple are steps of that. Where one variant had a tuple, another's set was also
numbered by place. A set comes back in another order, so its places seemed to be another build's, and the tuple's with them.

## Fix

Places count at a path only if no list or set is there, in either input. A tuple's order is still compared.

## Test

`value/tests/near_misses.rs` draws pairs that differ a little or not at all, and demands that a start, a replay and an
idempotency key each agree with `==`. The earlier random values checked equal pairs alone, and had no such enum.

## Cost

None.
