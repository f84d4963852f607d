# Hours with a step ran twice when the clocks went back

**Mended.** Wrong answer.

## How it showed

An independent test of calendars found it. `2-14/12` ran twice at 02:30 in autumn, and not at all in spring.

## Cause

The library takes any step for an interval.

## Fix

Only an hour or a minute that begins with `*` makes one.

## Test

`tools/cases/run reports/stepped_hours_run_twice`.

## Cost

None.
