# Reading a type that wraps itself overflowed the stack

**Partly mended.** Crash.

## How it showed

A review of changed tests suspected it (K64). Reading `1` as `struct Endless(Option<Box<Endless>>)` did abort the process.

## Cause

`serde_json` counts only arrays and objects against its limit on depth. An option or a newtype reads no text.

## Fix

Values are read through a deserializer that refuses over 100 options and newtypes around one JSON value (`value/bounded.rs`).

It cannot see into serde's own buffers. So such a type still overflows inside a flattened field or an untagged or internally tagged enum, as does any `Deserialize` that calls itself for ever.

## What was tried

A limit on the stack's depth needs some code of ours to run at each level. A trial read such a type inside an untagged enum, and looked at its thousandth level. The deserializer there was serde's private
`ContentRefDeserializer`, and nothing had been allocated on the way, since each box is made on the way back. Our only part in it is the type of its errors, and none is made. So no wrapper or allocator can count the levels.
The limit belongs in serde, and a library cannot patch its users' serde. In a node, the overflow costs a restart, and [the code is quarantined](poisonous-run.md).

## Test

`a_type_that_wraps_itself_refuses_a_number_at_any_depth`. `and_so_it_does_inside_an_untagged_enum` is expected to fail: there serde calls no code of ours between two levels.

## Cost

One more layer of generic code in each read, whose time has not been measured.
