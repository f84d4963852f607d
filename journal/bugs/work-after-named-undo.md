# A run failed cleanly though a step or a child had acted after its undo

**Mended.** Wrong answer.

Found by an independent test of Rust applications.

## How it showed

An undo was named and run, and an older `async` block then built its step. Or a run named a refund, spawned the child that charges, and failed. Both failures were clean, and the work stood.

## Cause

A step that is built late looks like a deliberate new try, and a spawned child may never end. So neither can be refused or awaited, and nothing named them.

## Fix

A failure names each step with no undo that followed a named undo for its key, unless that undo had steps of its own and this is of another kind. It also names each child that was spawned, left or still running when a named undo was sent.

## Test

`tools/cases/run rust/step_after_its_undo`, `tools/cases/run rust/refund_overtakes_child` and the generator.

## Cost

Such runs fail in doubt.
