# The fixes of splits, restores, listings and disk space

## A split fails runs in doubt for idempotent calls that were never made

- **Kind:** wrong. **A regression** of `f67bf5f7`: before it the split waited, and every run succeeded.
- **Promise:** P57 and P290 (a paused run loses nothing, and goes on when a worker fits), P67, P129 (a kill's reason is true), and `docs/coding/outside-calls.md`: a step that passes its deadline uncalled gets a retryable failure.
- **Trigger:** no fault. Idempotent calls have their intents logged and no worker has taken them, here because the input has a field that the bank's worker does not know yet. `grow` splits their shard.
  Those on the moving slots then fail for good with "`bank/pay` got no clear answer in 1 attempts, and gave up; the outside may have acted", so the run's `retry` does not try again. Those on the staying slots succeed after the deploy.
  With no deadline, a kill says "In doubt, and may still happen", where without the split it says "Did not happen".
- **Cause:** `hand_unsent_to` sends `NeverCalled`, but `take_over_call` (`shard/effects/takeover.rs`) ignores `is_uncalled` for `StepKind::Idempotent`. It calls `inherit`, which counts one attempt, and goes on with `OutsideKind::Resolve`.
- **Script:** `workflows/split_doubts_unsent_calls.py`, also with `--kill`. 9 runs of 20, in 2 tries of 2 each. The control passes.
- Release `6fd6bd7e` passes the deadline case.

## After a restore, a sleeping parent that a split had moved never hears of its child's end

- **Kind:** hang. Not a regression: the programs before these fixes and `6fd6bd7e` have it too.
- **Promise:** P63 (an acknowledged workflow ends), P120 (a parent hears within 45 s), P244, and `docs/operating/backup.md` ("one that was running goes on").
- **Trigger:** a parent sleeps on a child, and a split moves it. The split may have ended long before the backup. The restore lists the parent's id, as it must if the parent has called since.
  The child then ends, and the parent stays `sleeping`, waiting for it.
- **Cause (from reading):** `Restoration::list` (`backup/restore.rs`) also puts a mark for the id on each former owner, under the anchor slot. `ChildEnded` goes to the home that the parent began on.
  There `find_evicted` (`shard/workflows/subscriptions.rs`) finds the mark with `has_in`, sees that it is no evicted run, and says `IsDone` in place of `HasMovedTo`. The child's home then drops the subscription for good.
- **Script:** `operator/restored_parent_never_wakes.py`. The same 6 parents of 16, in 2 tries of 2, watched for 50 s. The control passes. `operator/restore_storm.py` meets it too.

## One listing makes machines with right clocks misdate their runs by a minute

- **Kind:** wrong (times and searches only). **A regression** of `dfc6dad5`; `6fd6bd7e` does not have it.
- **Promise:** P70 (wrong clocks shift only timers, schedules and rates), and `docs/operating/history.md` (times are by the clock of the home's leader; only a difference of up to a minute moves them).
- **Trigger:** a run ends on a machine whose clock is 70 s ahead. The clock is mended, and somebody reads the first page of a listing. Ten seconds later, other homes give each new run a start and an end 58 s in the future.
  A search with `since` and `until` around the present finds 4 of the 12 runs that have just ended.
- **Cause:** `search` (`shard/workflows/search.rs`) stores a fence in `earliest_stamp` however far ahead it is. `stamp` applies `MOST_CLOCK_LAG` only when it is used, so the fence comes into force for the last minute before its time.
- **Script:** `workflows/listing_spreads_wrong_clock.py`. 2 tries of 2. The control passes.

## What held

- `workflows/split_storm.py` and variants of it: 12 storms, about 27,000 runs and 110 splits, with slow and unclear calls, 300 KB rows or narrow workers. The faults were kills, pauses, planned stops, missing workers, and nodes going
  back and forth between `6fd6bd7e` and this build, without `finish-upgrade`. There was no second charge, changed key, lost or doubled write, stale query or panic. Only storms with kills closed a call.
- `record/storm.py --reshape` with all faults, once for each load.
- At-most-once calls that no worker had taken were each made once after a split, also when the new shard's leader was stopped during the freeze, or killed just after the release.
- `operator/restore_storm.py --control` (a whole log, with retries, limits, children and `continue_as`, and no split): each invoice was paid once, also from a backup by `6fd6bd7e`, and after a second backup and restore.

## Leads

- `hand_unsent_to` sends its testimony once, and does not add it to `PastCalls`. If that message is lost, the calls should be closed needlessly. The window is about one round trip, and was not hit.
- A leader's death closes every at-most-once call that waits for a worker that fits: 20 of 20, three seconds after a split. That is the known limit about queued calls, but here it lasts as long as the pause does.
- The doubt about unsent idempotent calls should also follow from a worker that is only busy. Four tries did not show it.
- `AskHolder` goes the same way as `ChildEnded`, so a restore's mark may let a child's ending expire while its moved parent lives.
- While a split's child is silent, `holds_writers` stays set for up to 10 s. Children were founded on their parents' machines, so this could not be set up.
- A listing's fence does not pass to a split's child.
- The fixes of disk space were only read.
