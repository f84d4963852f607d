# An abandoned run's open call no longer counts against its limit

**Open.** Broken promise.

## How it showed

An independent test of limits found it. At a limit of one, the next run's call began beside that of a run that had been abandoned.

## Cause

A probe asks whether the run has ended, and not whether its call has.

## Why it stays

It was not attempted. The ticket would have to last until the effect's shard has closed the call, and a run is abandoned just when that shard or its external system does not answer.

The guide to limits also promises that an abandoned run's permit is free within 30 s. For a call that stays open for longer, only one of the two promises can be kept.

## Test

`tools/cases/run workflows/abandon_beats_limit`.
