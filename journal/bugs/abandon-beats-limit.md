# An abandoned run's open call no longer counts against its limit

**Partly mended.** Broken promise.

## How it showed

An independent test of limits found it. At a limit of one, the next run's call began beside that of a run that had been abandoned.

## Cause

A probe asks whether the run has ended, and not whether its call has.

## Fix

The ticket cannot last until the call is closed. A run is abandoned just when its shard or its external system does not answer, and the guide promises its permit within 30 s.
So the permit goes as before, and the effect's shard keeps the limit (`effects/abandoned.rs`). While an abandoned run's attempt is under way there, it begins no call that would take its open calls past the limit. The waiting run shows as paused, and says why.

The next call could reach that shard before the news of the abandonment. So the home answers no probe about such a run until every shard has heard, or for 10 s.

## What is left

The shard counts only its own calls, so one on another shard of the service is not held back. A new leader does not know of the attempt either.

## Test

`tools/cases/run workflows/abandon_beats_limit`, and `features/abandoned_calls.rs`, where `…holds_back_a_call_on_another_shard` is expected to fail.

## Cost

The next call waits for up to the attempt's time limit. While a shard is stopped, an abandoned run's permits come back about 10 s later.
