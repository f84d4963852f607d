# A default differed at each reading of one value

**Partly mended.** Wrong answer.

## How it showed

Found by an independent test of the Python SDK. A run showed one ticket and returned another. `resolve` was asked about another name than `call` had used, so a run that had charged failed cleanly.

## Cause

A worker reads the sender's JSON anew for each attempt and each replay.

## Fix

In Python and TypeScript the ingress demands such a field, and so does an effect. Demanding it at every reading was tried first, and stopped the rows, signals and schedules that were already stored. Two calls in a row cannot show a clock, so Python watches which built-in functions a factory calls, and TypeScript reads again with `Date` set back.

What is left: a stored value, or one that another workflow sends with no type, can still lack the field. A Rust worker compares only two readings of a workflow's input. It misses a coarse clock, and does not check signals. Linked code is not affected, since the ingress writes its values anew.

## Test

`tools/cases/run python/default_is_made_anew`, `tools/cases/run python/default_renames_a_call`, `sdks/python/tests/test_round_trips.py` and `sdks/typescript/test/round-trips.test.js`. `a_default_from_a_coarse_clock_is_seen_to_vary` is expected to fail.
So are Python's `test_a_stored_value_that_lacks_a_field_with_a_changing_default_reads_alike_twice` and TypeScript's "a stored value that lacks a field with a changing default reads alike twice".

## Cost

A second reading of an effect's input.
