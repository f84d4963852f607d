# `workflows kill` said that a run had failed while its charge was open

**Mended.** Broken promise.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

A repeated kill printed "It has failed" of a run that was still `killing`.

## Cause

It looked at the reason before the state, and a stuck run has a reason.

## Fix

It looks at the state first.

## Test

`tools/cases/run operator/kill_says_failed_too_soon`.

## Cost

None.
