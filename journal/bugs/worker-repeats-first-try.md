# In a Rust worker, a retry without end repeated its first try for ever

**Mended.** Hang.

Found by an independent test of Rust applications.

## How it showed

The closure gave each try a new name. The outside saw the first name again and again.

## Cause

The worker handed every endless retry to the node at once, and the node cannot call the closure.

## Fix

The worker counts its results, and hands the retry over once the run is long, or when the next try has the same input anyway.

## Test

`tools/cases/run rust/forever_repeats_first_try`.

## Cost

Two activations for each early try. A run that meets this gets the runtime's patch, which is one line in its journal.
