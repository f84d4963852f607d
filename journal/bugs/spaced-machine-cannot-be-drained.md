# A machine with a space in its name could not be drained

**Mended.** Hang.

## How it showed

A machine named `db 3` served, but `drain`, `undrain` and `decommission` exited with "invalid uri character". [An independent test of the operator's manual](../finds/operators-manual.md) found it.

## Cause

The name went into the request's path as it was.

## Fix

It is percent-encoded.

## Test

`operator/spaced_machine_cannot_be_drained`.
