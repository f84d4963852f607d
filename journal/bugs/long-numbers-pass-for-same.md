# Two long numbers passed for the same if they rounded to one float

**Mended.** Wrong answer.

## How it showed

A restore's list said that an id had paid 100000000000000000000, and a payment of one more was given that call's answer. So was 1.000000000000000002
for 1.000000000000000001. Such decimals also passed for one input when an id was started again, in a replay and in an idempotency key, if their type kept them, as `RawValue` does.

## Cause

A list's terms were read and compared as `serde_json::Value`, which makes a float of any integer over 64 bits. The tree that compares inputs kept
integers whole, but made a float of everything with a point or an exponent.

## Fix

A listed input is kept as text, and compared by that same tree. The tree spells a number as a float only if that loses no digit. Where the type is a float, it
has done the rounding itself, so two bodies that it reads alike still join. Nothing else in the runtime reads an application's value as a `Value`.

## Test

`numbers_that_would_round_to_one_float_are_not_the_same` in `backup/terms.rs`, `every_digit_counts_in_a_type_that_keeps_it` in `value/meaning/tests.rs`, and
`a_listed_number_keeps_every_digit` in the operator's `backup/lists.rs`.

## Cost

A list that gives a float with more digits than it needs, such as 0.10000000000000001, no longer agrees with it, and the step fails in doubt.
