# A sound signal was refused because its type needs its workflow

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the check of signals](../finds/checked-signals.md). A Python signal's type had a default from a context variable that its workflow sets. Every such signal got 400, where `6fd6bd7e` delivers it.

## Cause

[A worker reads each signal before the ingress takes it](malformed-signal-pauses-run.md), and does so outside the workflow. Any exception of the type's code counted as a fault of the value.

## Fix

Only a `ValueError` or an `AssertionError` is a refusal, as in pydantic. After any other exception the worker does not judge, and the signal is taken.
TypeScript needs no such rule, since it never read a signal inside the workflow's own asynchronous context.

## Test

`tools/cases/run reports/default_from_the_flow`, and `test_signal_context.py`.

## Cost

A malformed signal still pauses its run if its type answers it with another exception, such as a `KeyError`. A validator that raises `ValueError` only outside its workflow still refuses a sound signal.
