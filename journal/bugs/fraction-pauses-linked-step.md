# A worker's fraction stopped a linked step that takes an `f32`

**Mended.** Hang.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs-2.md). A Python workflow sent `1 / 3`, and the step waited for a build with a wider type.

## Cause

Linked code took every input for one that a Rust build had written, and so demanded all its digits.

## Fix

In a cluster with workers, linked code reads a fraction in an input, a result or a signal as the nearest float. Rows keep every digit, and so do integers.

## Test

`linked_code_reads_a_fraction_as_the_nearest_float…`.

## Cost

In such a cluster, a deploy that widens an `f32` may have the older build round an input, as in `6fd6bd7e`.
