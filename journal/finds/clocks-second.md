# The fixes for schedules under wrong clocks

An independent test of the fixes for [the first finds](clocks.md), on the unchanged programs, with libfaketime. Each find showed in two runs of two, and its control passed.
The scripts wait for fixed times, so unit tests in `leap_tests.rs` stand in for them. `S/` is `sdks/rust/src/application/built_in/schedules/`.

## 1. A clock that is put back runs the lost cluster's times again

- **Kind:** wrong. A regression.
- **Promise:** `docs/coding/schedules.md`: "No scheduled time gets two runs, whatever crashes, splits or clocks do."
- **Trigger:** a cluster runs twelve times after its backup, and is lost. It is restored half an hour later. The clock is then put back by half an hour, and those times run again.
- **Cause:** `Leaps::doubt_restore` in `S/leaps.rs` took any such clock for one that had been ahead at the restore.
- **Fix:** that fix is undone, and [its bug](../bugs/restore-under-fast-clock.md) is open.

## 2. After a fast clock and a slow one, `all` runs times from before the schedule was put

- **Kind:** wrong. A regression.
- **Promise:** only the times that a schedule has missed are made up for.
- **Trigger:** a clock a day ahead puts a schedule for every other second. It is set right, put back an hour, and set right again. The schedule starts 1,808 runs, where the earlier build starts 12.
- **Cause:** `Leaps::go_back` kept only the latest end of the spans that it had opened. That was a day ahead, so `close_again` left the slow clock's span open.
- **Fix:** [the row keeps each end](../bugs/second-leap-uses-times-up.md).

## 3. A slow clock that deletes and puts a schedule from `6fd6bd7e` runs times twice

- **Kind:** wrong. The earlier build does it too.
- **Promise:** "A schedule that is deleted and put again runs no time that it had already dealt with."
- **Trigger:** as in find 1, with a backup of `6fd6bd7e`. The schedule is deleted and put again under the slow clock.
- **Cause:** `StoredSchedule::past` in `S/rules.rs` took the cursor of a row with no spans back to the present.
- **Fix:** [that exception is gone](../bugs/put-again-repeats-time.md).

## What held

After the repairs, nine storms had 306 kills, deletions and changes of one clock or all, by up to 200 s. In some 17,000 runs of nine schedules, no run's id was met twice.

## Leads

The first two are by reading, and older than these fixes. [Both have since been shown](../bugs/slow-clock-after-restore.md), and so has [the third](../bugs/timer-sleeps-through-a-leap.md).

- A schedule that the backup has as paused or deleted, or does not have, may have run in the lost cluster. If it is resumed or put again after the restore, a clock that goes back may run those times.
- A schedule that was deleted before `finish-upgrade` leaves no cursor. If a slow clock puts it again, only the runs' ids guard its times, for one retention.
- In three of five storms that ended with a leap of 1,000 s, some schedules were still behind after 10 s or 70 s. A further leap of 700 s woke all within 5 s, in four storms of four.
  The likely cause is that a timer's home leapt a moment before its row's leader, so that it slept for up to ten minutes. That was not traced, nor tried on the earlier build.
