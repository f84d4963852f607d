# One leap in a thread's processor time could convict innocent code

**Mended.** Wrong answer.

## How it showed

By reading, and then in a unit test. It has not been seen on a real machine.

## Cause

[The watchdog](poisonous-run.md) charged a visit with all the processor time that its thread had gained since the last look. A virtual
machine that is paused may put the whole pause down to the thread that was running, and one failed read of that time counts as zero, so
that the next gives the thread's whole life. Past 15 s the node restarts, and the step fails with no second try.

## Fix

One look counts for 200 ms at most. So a verdict takes 75 looks that each find the same visit at work.

## Test

`a_leap_in_its_processor_time_convicts_no_code`, in `watchdog/stopwatch.rs`.

## Cost

Endless code is found later if the watchdog gets under a tenth of its looks.
