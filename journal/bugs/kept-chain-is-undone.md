# A chain that was raced by `&mut`, to keep its effects, was undone

**Mended.** Lost data.

Found by an independent test of Rust applications.

## How it showed

The guide's recipe: a hold with an undo was raced by `&mut` against a timer, and the run returned. It succeeded with no leftovers, and the room was free.

## Cause

The future was dropped when the code returned, and every dropped chain counted as a loser.

## Fix

A chain notes the branch on which it was last polled. If it is still alive after that branch has lost and has been dropped, it was only borrowed. It is then named, and only a failure or `compensate` undoes it. A Rust worker says so with `lost` for the open command.

## Test

`tools/cases/run rust/kept_chain_is_undone`, and the generator in `features/generated_flows.rs`.

## Cost

Code that races a `&mut` and then drops the future gets a name where it got an undo. To have it undone, race the future itself. A run that meets this gets the runtime's patch, which is one line in its journal.
