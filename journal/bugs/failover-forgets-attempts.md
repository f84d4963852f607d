# A failover renewed a call's deadline, and its history lost the earlier attempts

**Mended.** Wrong answer.

Found by an independent test of speculation, from the known issues.

## How it showed

With a deadline of 8 s, an attempt began after 13 s. The history showed 15 attempts of 25.

## Cause

The count and the clock were in the leader's memory alone.

## Fix

Each attempt after the first logs the count and, if answers are unclear, the time used so far. The next leader adds the gap by its wall clock, up to 5 s. No attempt waits for that, so a crash at that very moment can still lose one from the count.
The limit on attempts goes on too (K108), but for the last logged attempt, which may never have left. `the_attempts_of_a_failing_call_do_not_start_again…` shows that.

The first fix logged the deadline's wall time with every intent. An independent test of it showed three new failures of calls that had been answered in time: after a planned stop that outlasted the deadline, at a successor
with a fast clock, and while a run was paused for a build. So a call that is not failing gets a new deadline, as the manual always said. Such a call can thus still be repeated later than its deadline after its first attempt.

## Test

`tools/cases/run speculation/failover_renews_deadline`, `tools/cases/run speculation/history_undercounts_attempts`. For the first fix, `tools/cases/run fast-clock-fails-calls stop-fails-answered-calls handover-fails-slow-calls unfit-record-fails-answered-call`.

## Cost

A new record from runtime version 23, and an action for each attempt after the first.
