# A few requests of 64 KB stalled every node for minutes

**Mended.** Hang.

## How it showed

A workflow passed its client's JSON to an idempotent effect. Five deeply nested bodies, with blank parts at each level, had leader
after leader voted out for five minutes, and a restart did not help.

## Cause

To make the effect's key, the type was asked about one array at a time, each time with a copy of the whole input. Blank parts got
the whole budget again at each level, so one input was read some 1,500 times, on the shard's thread.

## Fix

The experiments were [replaced](different-inputs-join.md). Each now asks about all arrays at once, and a type within itself
counts as one place. Any `serde_json::Value` is read two or three times, whatever its shape. What a client sends cannot raise the
number past a fixed bound: 128 reads for a type that keeps the order of a short list and yet drops or refuses repeats, and 32 for
one with many required fields at zero.

## Test

`an_effects_input_with_blank_parts_at_every_level_is_read_only_a_few_times`, in the simulator's `hostile_clients`.

## Cost

None of its own.
