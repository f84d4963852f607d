# Some values came back changed, and were not refused

**Mended.** Wrong answer.

## How it showed

A tuple struct that skipped a `None` came back with its next field in that place. A skipped field took its value from a flattened
map's key of the same name. A flattened `None` came back as `Some`.

## Cause

A value is refused if reading it again changes the count of things that JSON may lose. Serde tells a serializer nothing of what it
skips in a tuple struct or under `flatten`, so there was nothing to count.

## Fix

What cannot be counted as skipped can be counted as written. A value with a tuple struct, a tuple variant or a flattened field is read
again, and refused if it then has more fields than were written.

Two values that a type writes alike in every respect cannot be told apart without `PartialEq`, which values need not have.

## Test

`a_skipped_field_that_would_come_back_with_a_value_is_refused`, in `value/tests`.

## Cost

A value with a tuple struct or a tuple variant of two or more fields is read once as it is written.
