# Aimed changes of schedules and tokens

An independent test of three fixes: [late tries](../bugs/late-try-undoes-schedule-change.md), [undone kills](../bugs/undone-kill-takes-permit.md) and [incomplete listings](../bugs/client-hides-incomplete-listing.md).

## 1. A schedule that is changed all the time keeps a distant client's change out

- **Kind:** promise. It came with the fix of late tries, and [is open](../bugs/busy-schedule-starves-far-client.md).
- **Promise:** a program that follows the documents of `6fd6bd7e` keeps working.
- **Trigger:** another client changes the same schedule within each of this client's round trips. No node fails.
- **Got:** a 428 for every try, until the client's patience ends.
- **Cause:** `ScheduleHandle::change` (`crates/tidewater/src/schedules.rs`) takes the version as the aim.
- **Repeated:** 2 of 2 with Python's client behind a delay of 100 ms, and 5 of 5 with the script. The control passes, and so does the build before the fix.
- **Line,** in `operator`: `busy_schedule_starves_far_client	promise	busy_schedule_starves_far_client.py	10`

## What held

- Four storms had about 20,000 changes and triggers of schedules, 2,892 lost answers, and 40 nodes killed or paused. Each schedule had one writer, and was read after each change and at the end. It was always as last confirmed, and no request failed.
  The writers were this build's three clients, and the Rust and Python clients of `6fd6bd7e`. The nodes were all new, all of that release, or one new and two old.
- The commands of both builds changed schedules and tokens on each of those clusters.
- 20, 100 and 240 commands `tokens create` at once made one token each.
- The scripts that [first showed the three bugs](clients-under-storms.md) pass.
- All nine tests of `test_late_changes.py` fail on the build before the fix.

## Leads

- The storms did not count the runs that triggers started, and had no rollback of a kill.
- The TypeScript client of `6fd6bd7e` was not tried.
- By reading, a `tokens create` whose answer is lost still leaves a token that nobody has, as it did before. The command's next try makes another.
