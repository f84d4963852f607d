# Restores and schedules: finds at b3293fb3

## repeated_trigger_cancels_its_run (wrong; NEW with this change)
A trigger that 6fd6bd7e has acknowledged is sent again after the upgrade. It is queued a second time. With `overlap: cancel` it cancels its own run,
and is then skipped because the id is taken, so the triggered work never finishes. Breaks schedules.md: "Each command is safe to repeat", "It is never skipped".
Cause: `ScheduleHandle::trigger` now names the change `TRIGGER@LIFE`, and 6fd6bd7e named it `TRIGGER`. By reading, a client's retry at another ingress of a mixed cluster does the same.

## due_together_behind_a_run (promise; the fix of due_together_cancelled is incomplete)
With `overlap: cancel`, if an earlier run is still going when an outage ends, all but the last of the times that fall due together are cancelled. Breaks "Times that fall due together run in turn... only a later time or a trigger cancels them".
Cause: `rules.rs` `advance`: `overtaken_at` is the latest time after the *earlier* run's start, which is one of the batch itself, so the whole batch gets `since = time - 1`.

## listing_misses_with_one_clock (wrong, by chance; the fix of listing_misses_runs is incomplete)
On one host, a paged listing misses runs that end meanwhile, with no `incomplete`. history.md allows that only "within the difference between the machines' clocks".
Cause (by reading): `paging.rs` moves `front` to the newest end that *any* shard has reported. An earlier end on a shard that answered before it is then behind `front`, and is never looked at.

## upgrade_fails_restored_run (wrong; NEW with this change)
An invoice is declined and then approved (two keys, one identity), both before the backup. 6fd6bd7e restores with the whole log, as its manual allows, and is then upgraded.
The run, which succeeds on 6fd6bd7e, now fails in doubt: `it returned "shipped". Called before the restore, and not asked about since`. Breaks "the whole log will do", and the upgrade.
Cause: 6fd6bd7e's stored lines have `Sender::Unknown`. In `reckoning.rs` `note_earlier_step`, both steps `find` the same first line, so the second stays owed. It should pass over lines already in `older`.

## restore_clock_stops_schedules (loss of scheduled runs; NEW with this change)
The clock is 2 h ahead only while `restore` runs, and right ever after. Schedules run until nodes are next restarted. From then on EVERY time of every schedule, even of one put afterwards, counts as missed, until the wrong time is reached (unless `missed` is `all`).
Breaks schedules.md: only times "until the new cluster begins" are missed; "Once it is set right they come after all"; putting it anew does not help.
Cause: `Plan::settings` falls back on `restored_micros` once the stage is `Founded`, and `StoredSchedule::at` then misses all up to `restored_at.min(now)` at every step.

## revived_schedule_overlaps (promise; NEW with this change: on 6fd6bd7e the schedule stays dead)
`overlap: skip`, one run under way. The schedule's own run is abandoned, and `resume` revives it: a second run starts beside the first.
Cause: the revived timer starts with `last = None`, so it tells `advance` that the last run has ended, though the row names one.

(6fd6bd7e has due_together_behind_a_run too.)
(listing_misses_with_one_clock showed 3 times of 3, with 1 to 6 of 2,000 missed; 6fd6bd7e misses about 800.)

## whole_log_replays_childs_refusal (wrong; 6fd6bd7e has it, but failed in doubt, and now fails cleanly)
whole_log_replays_old_refusals with each try in a child, and the log under the parent's id ("An ancestor's will do"). The try after the restore is sent under the key of the try from before the backup,
and the run fails `declined` though the bank would approve. Breaks "calls from before the backup hold up no new call". Cause: an ended child's key is `Sender::Other`, so the next child inherits the line.

## released_procedures delete | tokens | latest (compatibility; NEW, deliberate, and in the manual, but CHANGELOG.md is unchanged)
- `delete`: `schedules delete` of an id that never existed exited 0, and now 1. A deploy script that retires a schedule fails on a fresh cluster.
- `tokens`: 6fd6bd7e's restore procedure kept clients' tokens. Now all are dropped, and a printed line says so.
- `latest`: with the default `missed: latest`, a daily time that fell after the loss and before the restore ran. Now it never runs, and `restore` does not say so.

## dead_peer_slows_rates (hang; NEW with this change; no clock is wrong)
Within 5 s of a start, two nodes are paused for 15 s, and the third is killed meanwhile. Long after they resume, a rate of 1 a second lets 1 run through in 10 s (6fd6bd7e: 10).
Breaks limits.md: "Periods go by the monotonic clock of the queue's leader". Retention goes by the same age.
Cause (by reading): the dead peer's last ping is read late, which gives a pace near 0 with no second window. `agreed_time` now takes the *minimum*, and `pace.rs` keeps a silent peer's for 6 hours.
So it lasts until that peer returns, or for 6 hours. Two late windows in a row would do the same at any time.

## successors_tries_fail_in_doubt (wrong; NEW with this change, though the new manual admits the doubt)
After the backup: declined, `continue_as`, approved. Both are listed in order, with keys. 6fd6bd7e replays both and succeeds. Now the paid run fails in doubt,
with a false reason: "was called with another input" (the inputs are equal). Cause: `Terms::line_for` orders the keys of one run only, though run ids on one home are ordered too.

## split_revives_old_refusal (wrong; 6fd6bd7e fails all of them; the fix of whole_log_replays_old_refusals is incomplete)
Runs are declined and continue, before and after `grow --shards`, all before the backup. With the whole log, the next try of 11 to 17 of 60 is never made, and they fail in doubt. Without the split none does.
Breaks "calls from before the backup hold up no new call". Cause (by reading): `Sender::of` and `Reckoning::of` know a predecessor only by a lower id on the same home.

The three changes of procedure are meant, and the changelog has their upgrade steps, so `released_procedures` is not kept as a case.
