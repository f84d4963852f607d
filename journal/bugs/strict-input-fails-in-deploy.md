# A strict type failed runs in a deploy

**Mended.** Wrong answer.

## How it showed

Found by an independent test of workers. An older worker with Zod's `strictObject` failed, for good, runs whose input had a newer field. Rust's `deny_unknown_fields` did the same.

## Cause

A refusal of an unknown field counted as a value of another type.

## Fix

It counts as a field that would be dropped, so the work waits.

## Test

`tools/cases/run workers/strict-input-fails-in-deploy`, `sdks/typescript/test/round-trips.test.js` and `value::tests::type_changes`.

## Cost

In Rust, such a type also waits for an unknown field that is null.
