# After a restore, a new payment went out under an old payment's key

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. A line had the identity `march`. The next payment's invoice was null. It got March's key, the bank dropped it as a repeat, and the run succeeded.

## Cause

A step that a line did not rule out was taken for that very call.

## Fix

A null rules a step out like any other value. A step whose input lacks the identity's fields gets no key, and fails in doubt.

## Test

`tools/cases/run operator/new_call_takes_listed_key`.

## Cost

With a mistyped identity, an at-most-once step is in doubt where it used to be resolved.
