# A type with a fallback overwrites a newer build's variant

**Open.** Wrong answer.

## How it showed

In [a new user's test](../newcomer-2.md), a new build stored the plan `team`. The build before had `z.enum(["free"]).catch("free")`, and rewrote the row to add a seat. The plan was then `free` for good, and nothing paused.
A Rust enum with `#[serde(other)]` did the same.

## Cause

Inferred from the behaviour: a reading is checked for fields that it drops and numbers that it rounds, and not for a string that it replaces.

## Test

`sdks/typescript/test/ordinary-code.test.js`. Rust's form has none.
