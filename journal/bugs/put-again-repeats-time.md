# A schedule that was deleted and put again ran a time twice

**Mended.** Wrong answer.

Found by [an independent test of clocks and restores](../finds/clocks.md).

## How it showed

A clock that was a month ahead ran a time early, and was set right. The schedule was deleted and put again. When the time came, its first run had expired, and it ran again.

## Cause

A deletion kept only the cursor, which had gone back, and not the spans that were used.

## Fix

A deletion keeps the cursor and all spans. A new row goes on from them, and passes over the times since.
A row of runtime version 22 has no spans, and deleting it was the way to free the times that a fast clock had used up. That still works.

## Test

`after_random_leaps_and_deletions_each_time_of_the_right_clock_has_one_run`.

## Cost

The row that a deletion leaves is up to some 300 bytes larger. A schedule with `missed` set to `all`, which has run a year early, needs another id to run that year again.
