# Some values came back changed, and were not refused

**Partly mended.** Wrong answer.

## How it showed

A tuple struct that skipped a `None` came back with its next field in that place. A skipped field took its value from a flattened
map's key of the same name. A flattened `None` came back as `Some`.

## Cause

A value is refused if reading it again changes the count of things that JSON may lose. Serde tells a serializer nothing of what it
skips in a tuple struct or under `flatten`, so there was nothing to count.

## Fix

What cannot be counted as skipped can be counted as written. A value with a tuple struct, a tuple variant or a flattened field is read
again, and refused if it then has more fields than were written.

## What is left

A tuple struct or variant that can skip two fields of one type: `Range(None, Some(7))` comes back as `Range(Some(7), None)`. The two
make the very same calls on a serializer, and values need not have `PartialEq`, so the first could be refused only together with
the second, which is sound. Give such fields names, or do not skip them. The test is `a_tuple_struct_that_can_skip_either_field_keeps_them_apart`.

Likewise a flattened `None` of a struct with no fields comes back as `Some`, and both write nothing: `a_flattened_none_of_a_struct_with_no_fields_stays_none`.

## Test

`a_skipped_field_that_would_come_back_with_a_value_is_refused`, in `value/tests`.

## Cost

A value with a tuple struct or a tuple variant of two or more fields is read once as it is written.
