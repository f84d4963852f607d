# A kill said that an ended wait had never happened

**Mended.** Wrong answer.

## How it showed

An independent storm found it. A run had joined another's workflow and timed out. After a kill, that step changed from `failed` to `not_run`.

## Cause

Such a wait has no line of its own in the journal, and the kill's report read only those.

## Fix

The report ends the wait by its cancellation's result, as the history does.

## Test

`tools/cases/run speculation/kill_rewrites_history`.

## Cost

None.
