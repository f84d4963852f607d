# After two leaps ahead, a schedule's times between them were used up

**Mended.** Wrong answer.

Found by [an independent test of clocks and restores](../finds/clocks.md).

## How it showed

The clock leapt 85 s ahead, then a year ahead, and was set right. The schedule's next time was soon a year away.

## Cause

The cursor went back only into the span of missed times that had the present time. Everything from that span's end to the cursor counted as used, later spans of missed times included.

## Fix

One rule: if any time after the present was missed, the cursor goes back to the present. All such times are open again, and all others up to the old cursor are used.
A row keeps eight spans. It now drops the shortest and not the oldest, since a full queue adds a short one at each wake.
It also keeps the end of each span that it has opened. The first fix kept only the last, so after a fast clock and then a slow one, `all` [made up for times from before the first `put`](../finds/clocks-second.md).

## Test

`after_random_leaps_and_deletions_each_time_of_the_right_clock_has_one_run` and `a_slow_clock_after_a_fast_one_has_no_times_from_before_the_first_put_made_up_for`.

## Cost

None known. Times that were counted as missed stay in that count, though they run after all.
