# Scheduled times ran again after a restore

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. With `missed` set to `skip`, the last minute's times were charged twice. By default the latest was, as the manual admitted.

## Cause

A schedule knew nothing of a restore.

## Fix

The plan has the time at which the restored cluster began, and all times until then are missed. They run only under `all`, which asks for the work of every time, and whose calls the list covers.

## Test

`tools/cases/run operator/schedule_runs_again_after_restore`. Also `times_before_a_restore_run_again_only_if_all_missed_times_do`.

The first fix stopped all schedules if `restore` had run by a clock that was ahead. A time of restore in the future is therefore ignored: `tools/cases/run operator/restore_clock_stops_schedules`.

## Cost

Under `latest`, a time that fell in the outage must be started by hand.
