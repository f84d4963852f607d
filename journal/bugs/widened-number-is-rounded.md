# An older build rounded a widened number

**Partly mended.** Lost data.

## How it showed

Found by an independent test of Rust applications. After `f32` became `f64`, the older build rewrote 1234567.89 as 1234567.9. After `u32` became `f64`, it failed its steps.

## Cause

The check for losses looked only at integers, and a row that could not be read was a defect.

## Fix

A value that a build has written keeps every digit, or its reader waits. A step waits for any row that it cannot read, in all three languages. Only a fraction from a client is still read as the nearest float. So is one that is sent to a worker, which cannot tell a widened `f32` from another language's only kind of float.

## What is left

An input beyond the older build's integer type, such as `u64::MAX` for a `u32`, fails as a defect and does not wait. The guide had promised that widening needs nothing, and `docs/values.md` was narrowed to fit.
Waiting is possible, and was tried. It was taken back because the worker protocol's conversations demand a defect there, so the protocol and the guide disagreed. Send no such input until every node and worker has the wider type.

## Test

`tools/cases/run rust/widened_float_is_rounded`, `tools/cases/run rust/widened_integer_fails_steps`, and `value::tests::type_changes`, in which `a_narrow_integer_waits_for_a_widened_one` is expected to fail.

## Cost

A row that no deployed build can read pauses its runs.
