# A Rust type with a fallback overwrites a newer build's variant

**Open** in Rust, and fixed in Python and TypeScript. Wrong answer.

## How it showed

In [a new user's test](../newcomer-2.md), a new build stored the plan `team`. The build before had `z.enum(["free"]).catch("free")`, and rewrote the row to add a seat. The plan was then `free` for good, and nothing paused.
A Rust enum with `#[serde(other)]` did the same.

## Cause

Inferred from the behaviour: a reading is checked for fields that it drops and numbers that it rounds, and not for a string that it replaces.

## The fix in Python and TypeScript

Where a reading has replaced a stored string, number or boolean, the SDK reads the row again with nonsense in that place. The same result shows a fallback, and a step that then writes the row waits.

| option | verdict |
|---|---|
| Refuse a schema that has a fallback | A validator's cannot be seen. |
| Wait at any reading that replaces a value | That stops conversions, such as to upper case, and the queries that a fallback is for. |
| Wait only at the write, and only for a fallback | Chosen. |

## What is left

Rust's `#[serde(other)]`, which has no test. In the other languages the probe would miss a fallback that refuses the nonsense, such as one for integers only. In Python, the items of a list share one probe, so a converted item can hide a fallback before it.

## Test

`sdks/typescript/test/ordinary-code.test.js` and `readings.test.js`, and `sdks/python/tests/test_fallbacks.py`.
