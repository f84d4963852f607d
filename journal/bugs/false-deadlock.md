# A run in no cycle was shown as deadlocked

**Mended.** Wrong answer.

## How it showed

An independent test of workflows found it. A wait two levels up had timed out, and the operator was told to cancel a sound run.

## Cause

New waiters were passed down to children, and the loss of one was not.

## Fix

Both are, also when the waiter is killed.

## Test

`tools/cases/run workflows/false_deadlock`.

## Cost

A sleeping run with children is reloaded when it loses a waiter.
