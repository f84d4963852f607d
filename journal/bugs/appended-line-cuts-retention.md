# An upgrade let a forgotten line shorten the retention

**Mended.** Lost data.

Found by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

A file had `retention_hours = 2160` at the top and `retention_hours = 24` at the end. The release kept runs for 2160 hours, and the upgraded cluster for 24. No release had this bug.

## Cause

[Appended settings](appended-setting-is-ignored.md) overrode those at the top, which earlier builds obeyed.

## Fix

Of two retentions in one file the longer holds. `up` warns of an appended one that it ignores.

## Test

`tools/cases/run operator/appended_line_cuts_retention`, and the unit test `of_two_retentions_the_longer_holds`.

## Cost

To shorten a retention that is at the top, edit that line.
