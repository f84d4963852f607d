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

That missed a tuple that can skip two fields: `Range(None, Some(7))` came back as `Range(Some(7), None)`. The two make the very same calls
on a serializer, so both are now refused: a tuple struct or variant must write all its fields, or none. Serde does not say how many it has,
so its array is read with one item more. A full one fails on the count. One with room tries to read the item, and its error quotes it.

An untagged enum hides its variants' errors. There the item is a null, an empty value, zero or false, and room shows if that is taken and then
skipped again. An untagged variant is written as a plain tuple, and was not checked at all. Now it is, as is an adjacently tagged one.

Such a variant may also skip a default of its own choosing, such as `Speed::Usual`, which no guess finds. If it writes one item, none is needed. A variant of one
field is no tuple, so it has more, and if an empty array in its place comes back as an empty tuple, it can skip the first. It is then refused.

## What was left

Two kinds of value are still changed. Name such fields, and do not flatten an `Option` of something that can write nothing.

A flattened `None` comes back as `Some` if that writes no field either. Neither makes any call on a serializer, and its reader takes
nothing. So a struct with such a field is, in all that serde shows, the same struct without it, and could be refused only with every type that flattens.
The test is `a_flattened_none_of_a_struct_with_no_fields_stays_none`.

An untagged variant may skip a default of its own choosing, and still write two items or more. What it writes, and what it reads unless that very value is guessed, a sound untagged enum
with a variant for each length does too. So any rule that refuses the one refuses the other, such as points of two, three or four numbers. The test is `and_in_one_that_still_writes_two_fields`.

No fix is possible through serde, and a `Value` offers nothing else. Comparing the value with its second reading would mend both, but needs `PartialEq` or `Debug` of every value: applications
that lack them would stop compiling, and a `#[serde(skip)]` field would be refused. Their memory cannot be compared, for padding and pointers. Nor do the addresses of a variant's
fields tell which was written, as in a list serde is given only a reference to a reference.

The distances between those addresses were tried, since they need no such base. A value was refused if they differed from those of its second reading, while a third agreed with the second.
That made `and_in_one_that_still_writes_two_fields` pass. But three fields of one size that skip the first still came back changed. And a sound tuple that is written by hand from a `Box` and a `Vec`
was refused 52 times in 10,000, as the allocator chose, which a replay cannot bear. It was undone.

## The second fix

Two kinds of value stayed changed: a flattened `None` whose `Some` writes no field either, and an untagged variant that skips a default of its own and still writes two items. Serde shows neither to a serializer. Both are refused now that [each value is read back and compared](../values-read-back.md), which needs `PartialEq` of every value. The counting and probing of the section above are gone.

## Test

`a_skipped_field_that_would_come_back_with_a_value_is_refused` and the two after it, and `short_tuples.rs`, in `value/tests`.

## Cost of the first fix

A value with a tuple struct or a tuple variant of two or more fields is read once as it is written, and once more for each such type in it: up to
nine times inside an untagged enum. One that skips only its last field was sound, and is now refused. What is stored of it can still be read.

So is an untagged variant that writes one item, such as `[u8; 1]`, beside a tuple variant that reads `[]` and writes no field, such as `Nothing()`. Serde shows those two just as it shows
one pair that skips both its fields.
