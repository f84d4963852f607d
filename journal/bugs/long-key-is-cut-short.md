# A Python or TypeScript step was given a part of its key

**Mended.** Wrong answer.

## How it showed

Found by an independent test of workers. A key of 3,000 bytes reached `state.key` as 1,025.

## Cause

The node carries only enough of a key to show that it is too long. Only Rust checked that.

## Fix

Asking for such a key is an exception in every language.

## Test

`sdks/conformance/cases/test_long_keys.py`.

## Cost

Nothing.
