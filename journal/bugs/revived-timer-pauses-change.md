# A change that revived a schedule's timer could not be replayed by the other build

**Mended.** Hang.

## How it showed

[An independent test of upgrades](../finds/upgrades.md) found it by reading. It was not seen on real processes, where the change's leader must move to the other build within one step.

## Cause

The new build gives a revived timer the id of the last run, where `6fd6bd7e` gives none. That was behind no patch, and a replay compares inputs.

## Fix

It is one of the rules of runtime version 23.

## Test

`a_revived_timer_is_told_of_the_last_run_only_after_finish_upgrade`.

## Cost

A timer that is revived before `finish-upgrade` may overlap the last run, as under `6fd6bd7e`.
