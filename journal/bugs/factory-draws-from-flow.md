# A default from `flow.uuid()` paused its run at a replay

**Mended.** Hang.

## How it showed

Found by [an independent test of the check of signals](../finds/checked-signals.md). A Python field's factory found its flow in a context variable, and drew a UUID from it.
After a restart of the worker the run paused, since a later step had another input than its journal. On `6fd6bd7e` it succeeds.

## Cause

The SDK calls a factory for its own ends, and each call moved the run's sequence of random numbers on.

- Making a codec calls it to describe the default. That happens once in a process, and for another program's step or a signal that is only sent, inside some workflow.
- A workflow [reads a value twice](default-is-made-anew.md) to see whether it varies, and its replay reads it once.

## Fix

A codec is made outside the workflow. Every reading of one value begins at the same place in the sequence, and the run goes on as after one.

## Test

`tools/cases/run default_from_the_flow`, and `test_drawn_defaults.py`.

## Cost

None is known.
