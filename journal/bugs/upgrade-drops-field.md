# A rolling upgrade dropped a new field, and debited 100 for 70

**Mended.** Wrong answer.

## How it showed

A step's input gained a discount, as the guide said. With no fault, a leader that still had the old build ignored it, and the order succeeded at the full price. When the old build
led again after a failover, it rewrote a row without a credit of 500 that had been confirmed.

## Cause

Serde ignores a field that a type lacks, and the guide only warned of it.

## Fix

[Reading checks that the type keeps every filled field](../values-read-back.md#reading-a-dropped-field). A step, a run or a read that would drop one waits for another build. Removing a field is declared.

## Test

`features/dropped_fields.rs`, `value/tests/losses.rs`, and the sweep `builds_that_differ_in_a_field_keep_every_promise`, which the mutation `drop-unknown-fields` fails.
