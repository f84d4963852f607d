# A signal of 64 KiB was refused if its type skipped a field

**Mended.** Broken promise.

## How it showed

A signal of just the documented size was told that it was too large. And a workflow whose input skipped a field had it journaled again for each step that it was passed to unchanged, up to 4 MiB a run.

## Cause

Signals and inputs are followed by [white space that names their skipped fields](skipped-field-joins.md). It counted towards the signal's size, and made the input differ from a step's, which has none.

## Fix

Both leave it out. It still counts towards the room in a journal, which it does take.

## Test

`what_a_signal_says_of_skipped_fields_does_not_count_towards_its_size` in `features/other_bodies.rs`, and the test in `shard/workflows/inputs.rs`.

## Cost

None.
