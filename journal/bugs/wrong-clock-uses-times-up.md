# A clock that was far ahead used a schedule's times up

**Mended.** Wrong answer.

## How it showed

The manual admitted it. Once the clock was set right, nothing ran until the wrong date came.

## Cause

The cursor never went back, and the timer slept until that date.

## Fix

The row remembers its latest spans of missed times, and the cursor follows a clock that comes back into one. A timer sleeps for ten minutes at most, so a longer alarm is known to be stale, and rings. Comparing peers' clocks was rejected, since a cluster on one host has only one.

At first a `put`, `pause` or `resume` by the wrong clock still moved the cursor for good, since to the row that looked like a right clock followed by a slow one. The shard's age tells them apart. The row keeps the least by which a wall clock has led that age [since the cursor last came up to one](outage-reopens-pause.md), and remembers the part of a pause that had not come yet by that clock. A slow clock thus runs no time of a real pause.

A new row has met no other clock, so it follows one that goes back, though not past the cursor of a deleted schedule with its id. If the clock then returns, the times between are not made up for.

## Test

`a_schedule_goes_on_once_clocks_that_were_a_year_ahead_are_set_right`, `a_schedule_that_was_put_by_a_clock_a_year_ahead_runs_once_that_is_set_right`, and the unit tests in `schedules/clock_tests.rs`.

## Cost

Each schedule wakes every ten minutes. From runtime version 23 its row has one more field, and a deletion leaves one more small row.
A leader whose clock reads over a minute earlier than a schedule's last time, and earlier than its first `put`, runs the times that it reads. An outage of the shard during a pause looks like a leap, as does the end of a slow leader's term there, so a clock that later goes back into it runs those times too.
