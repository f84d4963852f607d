# Schedules under wrong clocks, tokens' overlaps, and the restore of old backups

An independent test of commit `f2e257bf`, on the unchanged programs. Its scripts used libfaketime. Each find showed in every one of at least three runs, and its control passed as often.
Finds 4 and 5 have cases in `tools/cases/operator`. The scripts of the others depended on the host's speed, so unit tests and simulations stand in for them. `S/` is `sdks/rust/src/application/built_in/schedules/`.

Finds 1, 2, 3 and 5 break this promise of `docs/coding/schedules.md`: "To a clock that leaps ahead, the times between are missed. Once it is set right they come after all, and only the times that ran early do not."

## 1. A restored cluster that begins under a fast clock stops every schedule until that clock's date

- **Kind:** wrong.
- **Promise:** the one above.
- **Trigger:** the new machines' clock is a day ahead when the restored cluster begins, and is then set right. No schedule from the backup runs for a day, unless its `missed` is `all`. If the clock leaps just after the cluster has begun (control), the schedule goes on at once.
- **Cause:** `StoredSchedule::at` in `S/rules.rs` moves the cursor to `restored_at` by `miss_times`, with no `note_missed`. So `Leaps::go_back` finds no span. The fix of `restore_clock_stops_schedules` covers only a clock that is wrong while `restore` runs.
- **Open:** [its page](../bugs/restore-under-fast-clock.md).

## 2. After two leaps ahead, all the times between them are used up

- **Kind:** wrong.
- **Promise:** the one above.
- **Trigger:** the clock leaps 85 s ahead, then a year ahead, and is then set right. The schedule runs for some 25 s more, and its next time is then 365 days away. With only the second leap (control) it goes on.
- **Cause:** `Leaps::go_back` in `S/leaps.rs` drops every later span of missed times, and marks everything from the first span's end to the cursor as `used`. By reading, the same happens if one wrong machine leads the shard twice: the times that lie between its two terms, by its clock, never run.
- **Fix:** [its page](../bugs/second-leap-uses-times-up.md).

## 3. After a leap of under ten minutes, the times between never come

- **Kind:** wrong.
- **Promise:** the one above.
- **Trigger:** the clock leaps nine minutes ahead, and is set right at once. The schedule is silent, and its next time is nine minutes away. After a leap of an hour (control) it goes on at once.
- **Cause:** `is_stale` in `crates/protocol/src/shard/workflows/alarms.rs` rings a timer only if it is over 601 s ahead. A nearer one sleeps until the clock reaches the cursor, and then there is no span to go back into. So the eight minutes of times that were counted as missed stay missed.
- **Fix:** [its page](../bugs/short-leap-silences-schedule.md).

## 4. An ingress whose clock is ahead ends a token's overlap at once

- **Kind:** wrong.
- **Promise:** `CHANGELOG.md`: "One wrong clock does not change a token's overlap." `docs/concepts/guarantees.md`: apart from timers, schedules and rates, "no other answer depends on a clock".
- **Trigger:** all three machines are up, and one clock is two hours ahead. A right node takes `tokens revoke --after-s 3600`. The three ingresses then answer 200, 401 and 200. A client does not retry a 401.
- **Cause:** `Token::caller_if` in `crates/tidewater/src/http/token.rs` compares the expiry with the node's own clock. Only the start of the overlap and `revoke_expired` use the median. By reading, `tokens list` at that node leaves the token out.
- **Fix:** [its page](../bugs/fast-ingress-cuts-overlap.md).

## 5. A restore of an old backup keeps the old rules, and nothing says so

- **Kind:** promise.
- **Promise:** the one above, and every other fix that waits for `finish-upgrade`. Neither `docs/operating/backup.md` nor the steps of "Upgrading from 6f4629af" name that command.
- **Trigger:** this build restores a backup of `6fd6bd7e` onto as many machines as it had. The new cluster has only new nodes, but runtime version 22. `restore`, `up` and `status` do not say so. The case shows one mended bug that is back: a leap of an hour uses up an hour of a schedule's times. With `--machines 4` (control) the same backup gives version 23.
  Backups of `6f4629af` do the same, with a cluster file too, and so do that release's folders. By reading, the mended losses of twins and losers are back as well.
- **Cause:** `local_layout` and `ClusterFile::shape_for_backup` keep the saved layout with its `runtime_version`, while `Layout::moved_to` takes the build's own.
- **Fix:** [its page](../bugs/restore-keeps-old-rules.md).

## 6. A schedule that is deleted and put again runs a time twice

- **Kind:** wrong.
- **Promise:** `docs/coding/schedules.md`: "No scheduled time gets two runs, whatever crashes, splits or clocks do", and "A schedule that is deleted and put again runs no time that it had already dealt with."
- **Trigger:** a clock that is a month ahead runs a time early, and is set right. The schedule is deleted and put again, and lists that time as its next. When the time comes, the first run has expired, and the workflow runs again under the same id. Without the deletion (control) the time is left out.
- **Cause:** `write` in `S/mod.rs` drops the row's `leaps.used` at a deletion. `LAST_CURSORS` has only the cursor, which had gone back, and a new row uses it only in `note_beginning`. So only the run's id guards the time, for one retention.
- It showed in 5 runs of 5, and the control passed in 3 of 3. The case takes about 100 s, since it must outlast the shortest retention on a clock that runs 100 times too fast.
- **Fix:** [its page](../bugs/put-again-repeats-time.md).

## What held

- **Upgrades under TLS.** Three storms of `record/upgrade_storm.py` had 122 faults and 106,471 requests, and broke no rule. One had dedicated nodes and ended with `finish-upgrade`. Two went back to `6fd6bd7e`, with jumping clocks: one with splits and drains, and one with Python workers.
  A fourth had workers and leaps of 400 days, and failed its checker. The examples that it printed were timers that were late by the leap, and two ledgers that had grown too large to read. It was not traced further. The same storm with leaps of up to 100 s is one of the three.
- **Commands across builds.** Twenty commands of each build ran on two machines at four stages: old, mixed, new and gone back. Certificates were renewed, and a machine was replaced, in between. Both builds restored all 16 backups.
- **Old folders and backups.** Those of `6f4629af`, with dedicated nodes, TLS, splits and a decommission, kept every outcome and the retention, through two upgrades and eight restores. Seven folders and backups of both releases were taken under load, as a split began. Of their 6,535 checkouts, none changed or was charged twice.
  A cluster that one build had restored with listed calls charged nothing again under the other, in both directions.
- **Layouts with `--nodes`.** 36 random sequences had 324 operations, begun on all three builds: 52 restores, 29 tries to decommission, growth, drains, crashes, upgrades, going back, and tokens. No outcome changed, no valid token was refused, and no revoked one was served.
- **Missed times.** 24 schedules, with every rule for missed times and overlaps, gave exact counts after an outage of ten days. So they did across an upgrade, and after the restore of an old backup.
- **Schedules under faults.** Through 57 kills and clock changes of up to 20 s either way, some in mixed builds, each of 2,662 times had one run. One schedule was still late 45 s after the clocks were set right, which their differences allow.
- **Retention.** With an hour's retention and fast clocks, no run expired early through an upgrade from `6fd6bd7e`, two splits and a restore.
- An emptied machine whose clock was an hour behind its first start rejoined within seconds, as each of three machines.

## Leads

- By reading: if only the leader of a schedule's row has the wrong clock, its timer wakes up to ten minutes after that is set right. `at` then moves the cursor to that moment, so a time in between never runs.
- By reading: a restored cluster whose clock is behind the backup's takes that for `restored_at`. Once the clock is set right, `latest` runs times that the lost cluster may have run.
- By reading: `Leaps` keeps eight spans, and a full queue adds one at each wake. That could push out the span of a leap before its clock is set right.
- Not tried: the expiry of runs from `6f4629af`, whose `up` did not become ready on a fast clock; and certificates of another authority in mixed builds.
