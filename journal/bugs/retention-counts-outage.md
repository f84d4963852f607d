# An outcome could expire before anyone had been able to see it

**Mended.** Wrong answer.

## How it showed

A run's end waited for a shard that was away for as long as the retention. Once it settled it expired at once, and the
client, which had had nothing but 503s, ran the workflow a second time.

## Cause

An ending was stamped with its shard's age when it was logged, and not when it settled.

## Fix

The state machine stamps it again as it settles. Replicas know only the age that is in the log, so a leader logs its age
before it settles anything, if the log is over half a second behind.

## Test

`an_outcome_is_kept_for_its_time_from_when_anyone_could_see_it`.

## Cost

A few bytes of log twice a second on a busy home. An ending is kept up to a second longer.
