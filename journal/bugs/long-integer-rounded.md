# A long integer in a body was rounded, with a 200

**Mended.** Wrong answer.

## How it showed

An integer of 30 digits was sent to a workflow whose input is a `serde_json::Value`. It came back as a float, though the guide promised every digit.

## Cause

The type reads an integer that it has no room for as a float, and so does an `f64` or an `f32`. Only writing was checked, and the float itself comes back unchanged.

## Fix

[Reading compares the text with what the type would write](../values-read-back.md#reading-a-dropped-field). An integer that has become a float of other digits is refused, and a client gets 400.

## Test

`an_integer_that_a_float_would_round_is_refused`, and `a_body_keeps_every_digit_and_every_field_or_is_refused` on real processes.
