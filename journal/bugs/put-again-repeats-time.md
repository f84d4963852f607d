# A schedule that was deleted and put again ran a time twice

**Mended.** Wrong answer.

Found by [an independent test of clocks and restores](../finds/clocks.md).

## How it showed

A clock that was a month ahead ran a time early, and was set right. The schedule was deleted and put again. When the time came, its first run had expired, and it ran again.

## Cause

A deletion kept only the cursor, which had gone back, and not the spans that were used.

## Fix

A deletion keeps the cursor and all spans. A new row goes on from them, and passes over the times since.
The first fix let a deletion free the later times of a row with no spans, as runtime version 22 makes. A slow clock that deleted and put such a row [ran them twice](../finds/clocks-second.md), so that exception is gone.

## Test

`after_random_leaps_and_deletions_each_time_of_the_right_clock_has_one_run`, `random_clocks_and_deletions_start_no_time_twice` and `a_row_of_runtime_version_22_that_a_slow_clock_deletes_and_puts_repeats_no_time`.

## Cost

The row that a deletion leaves is up to some 300 bytes larger. A schedule with `missed` set to `all`, which has run a year early, needs another id to run that year again.
So does one whose times a fast clock used up under runtime version 22, unless it is deleted and put before `finish-upgrade`.
