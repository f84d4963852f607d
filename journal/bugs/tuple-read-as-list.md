# A tuple struct that is read through a list was refused, though it skipped nothing

**Mended.** Broken promise.

## How it showed

`Position(f64, f64)` with `#[serde(try_from = "Vec<f64>")]` could no longer be written. Every step that made one failed as a defect, saying that it skipped a field.

## Cause

A [skipped field is found](skipped-field-comes-back.md) by offering the reader one item more. A list's reader has room for any number.

## Fix

Before a tuple is refused for having room, its reader is offered an object in its place. A list's then says that it expected a sequence, where a tuple's
names its type. Any other answer still refuses the value, so a reader written by hand that takes items without end must say the same.

## Test

`nor_because_it_is_read_through_a_list`, in `value/tests/short_tuples.rs`.

## Cost

Such a value is read once more as it is written.
