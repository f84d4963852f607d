# An abandoned run's open call no longer counts against its limit

**Partly mended.** Broken promise.

## How it showed

An independent test of limits found it. At a limit of one, the next run's call began beside that of a run that had been abandoned.

## Cause

A probe asks whether the run has ended, and not whether its call has.

## Fix

The ticket cannot last until the call is closed. A run is abandoned just when its shard or its external system does not answer, and the guide promises its permit within 30 s.
So the limit is kept in two ways (`effects/abandoned.rs`):

- The home answers no probe about such a run until every shard has acknowledged the abandonment, or for 25 s. A shard does not acknowledge while the run has an attempt of a limited effect under way there.
- After that, the shard which has the attempt begins no call that would take its open calls past the limit. The waiting run shows as paused, and says why.

The second alone was tried first. The case still showed, since its service has several shards.

## What is left

After 25 s, a call on another shard of the service is not held back. A new leader of the effect's shard does not know of the attempt at all.

## Test

`tools/cases/run workflows/abandon_beats_limit`, which an election can fail, and `features/abandoned_calls.rs`, where `…holds_back_a_call_on_another_shard` is expected to fail.

## Cost

The next call waits for up to the attempt's time limit. While a shard is stopped or has such an attempt, all the runs that are abandoned at that home keep their permits for about 25 s.
