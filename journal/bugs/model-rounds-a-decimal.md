# A pydantic `float` rounded a newer build's decimal

**Mended.** Lost data.

## How it showed

A lead of an independent test of services, and then with the codec alone.

## Cause

A `Decimal` is written as text, which pydantic reads into a `float`. The check for rounding looked only at integers.

## Fix

Such a value waits for a build that keeps its digits.

## Test

`test_a_models_float_waits_for_a_decimal_that_it_would_round`.

## Cost

A client's number that is sent as text, with more digits than a float holds, waits too.
