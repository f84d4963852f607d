# A Python effect with a setting among its parameters was never called

**Mended.** Hang.

## How it showed

Found by an independent test of situations that other runtimes' users had met. Each attempt of `send(order, *, timeout=5)` raised `TypeError`. `send(order, dry_run=False)` got the `Call` as `dry_run`, and its run succeeded with nothing sent.

## Cause

The SDK counted every parameter.

## Fix

Keyword-only parameters keep their defaults, and so does a second one whose hint or default shows that it is no `Call`. A function that needs more than it can be given is refused when it is declared.

## Test

`tools/cases/run reports/keyword_parameter_is_never_called`, and `sdks/python/tests/test_declarations.py`.

## Cost

None.
