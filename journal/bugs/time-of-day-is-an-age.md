# `--since` misread a time of day, and ignored a zone's name

**Mended.** Wrong answer.

## How it showed

`19:00:00` was taken as 19 hours ago, and `2027-01-10T02:00[Europe/Paris]` as 02:00 UTC. [An independent test of the operator's manual](../finds/manual-against-product.md) found it.

## Cause

The parser of ages accepts `HH:MM:SS`, and that of civil times drops a zone's name.

## Fix

A time of day alone is refused, since it has no date and no zone. A zone's name is obeyed, and an unknown one is refused.

## Test

`a_time_of_day_is_not_taken_as_an_age` and `a_time_in_a_named_zone_is_not_taken_as_utc`.
