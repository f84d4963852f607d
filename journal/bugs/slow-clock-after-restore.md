# After a restore, a clock that went back ran the lost cluster's times again

**Partly mended.** Wrong answer.

It was a lead of [an independent test of clocks](../finds/clocks-second.md). Unit tests of the schedule's row show it.

## How it showed

A backup had a schedule as paused or deleted, or did not have it. The lost cluster then ran it. After the restore it was resumed or put again, and the clock was put back by half an hour. Thirty times from before the restore were run.
So were they for a schedule that a fast clock had put before the backup.

## Cause

A row notes the spans that a `put` or `resume` passes over, and opens them for a clock that goes back, in case its own clock was fast. Only a running schedule left out the span before a restore.

## Fix

Each step on a row cuts those spans off at the restore's time, once its clock has reached that. A schedule with `missed` set to `all` is exempt, as the guide says.

## What is left

- A schedule that is put or resumed *while* the clock is behind the restore's time runs from that clock's time. The row sees just what it does if the restore's clock was fast and has been set right.
  To heed the restore's time there too would stop every schedule, even a new one, for as long as that clock was ahead. [That has happened](../finds/restore-fixes.md).
- The restore's time is in each machine's plan. A machine that was added or emptied since does not have it.
- A schedule that was deleted before `finish-upgrade` left no cursor. If a clock that is slow by more than the retention puts it again, its times can run again. Nothing is stored that could tell that clock from a right one.

## Test

`restore_tests.rs`, beside the rules. `a_schedule_that_a_slow_clock_puts_after_a_restore…` and `a_slow_clock_repeats_no_time_of_a_schedule_that_runtime_version_22_deleted` are expected to fail.

## Cost

A schedule that is put or resumed under [the fast clock of a restore](restore-under-fast-clock.md) now waits as the backup's schedules do.
