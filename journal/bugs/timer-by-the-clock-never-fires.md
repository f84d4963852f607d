# A worker's timer that was set by the system's clock never fired, and its run showed as sleeping

**Mended.** Hang.

## How it showed

Found by [an independent test](../finds/order-fixes.md) of [the fix for changed timers](changed-timeout-pauses-run.md). A Python workflow slept until `datetime.now()` plus 4 s, which the manual forbids.
Its history gained "a timer fired" every 4 s without end. Before that fix the run paused with a reason.

## Cause

Each firing woke the evicted run for a replay, which gave a later time. The node took that for a deploy, took the result back and set the timer again.

## Fix

The node's decision names the build that has postponed a fired timer. If that build postpones the same timer again, the replay is a misfit, and the reason says to use `flow.now()`.
Refusing the build that first set the timer would pause every run whose timeout comes from a setting that has changed.

## Test

`tools/cases/run reports/timer_by_the_clock_never_fires`, and `a_run_whose_timer_is_later_in_each_replay_pauses_and_goes_on_under_mended_code`.

## Cost

A run pauses if a setting lengthens its timer twice under one build label, and the timer fires early both times. It goes on under a new label.
