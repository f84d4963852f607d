# A schedule missed its times after clocks had leapt one after another

**Mended.** Hang.

It was a lead of [an independent test of clocks](../finds/clocks-second.md), and the simulator shows it.

## How it showed

Each node's clock leapt 19 minutes, a second after the last one's. A time that came a minute later had no run in some schedules. They were up to ten minutes late, and so took it for missed.

## Cause

A timer sleeps by its home's clock, for as long as the row's leader says. If the home leapt first, the timer woke, heard that the next time was far off, and slept through the leader's leap.

## Fix

While the two clocks differ by over 30 s, a timer sleeps for 30 s at most. A time is missed only after a minute.

## What is left

If the leader's clock alone leaps ahead, a timer that is asleep sees that only when it wakes, within ten minutes.

## Test

`no_time_is_missed_after_clocks_have_leapt_one_after_another`.

## Cost

While clocks differ so much, a schedule takes a step every 30 s, in place of every ten minutes.
