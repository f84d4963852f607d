# A named undo gave back less than its step had taken, after a field was removed

**Mended.** Wrong answer.

Found by an independent test of Rust applications.

## How it showed

A stay took three beds, and named its undo with `flow.undo_with`. The next build made the field `Removed`. The stay was cancelled cleanly, and two beds stayed in use.

## Cause

A named undo's input was not journaled until the undo was sent, so the replaying build made it anew.

## Fix

Linked code's named undos are journaled when they are named, and a replay uses that input if its type finds the two equal. Where the journal has none, an undo with the key and the input of a chain gets the input that the chain first left with.

## Test

`tools/cases/run rust/removed_field_changes_undo` and `features/upgraded_undos.rs`.

## Cost

Each such input that has an object in it is logged once more, up to 1 MiB in a run. That is one more kind of journal line, from runtime version 23 on.
