# Adding a limit fails a run that fitted its journal

**Mended.** Broken promise.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). A run of 3,500 steps failed for a full journal once the step had a limit.

## Cause

Each use of a limit added two to five lines, which counted against the run's 10,000. The chain's second wait for its turn also counted as another chain.

## Fix

What permits add is counted apart, and taken off (`overhead.rs`). Past 60,000 such lines they count again, which bounds a journal.
A run that has passed a limit must pass it again in every replay. So a long run that uses permits gets a patch, after `finish-upgrade`, unless it has passed one already.
So does a run with 1,000 chains: [9,900 steps at once](../finds/overhead-fixes.md) passed the limit on chains before their journal was long.

[Endless retries that competed for permits](../finds/permit-fixes.md) filled a journal too, since each try that gives its permit up is journaled. The first 2,000 such tries are now taken off as well.
After those, or once seven eighths of its bytes are used, a run keeps its permit and tries in place, as in `6fd6bd7e`. Keeping the permit as soon as the lines ran low was judged on paper: the refusals would still have taken the room that the code needs afterwards.

## Test

`features/permit_overhead.rs`, and `tools/cases/run reports/new_limit_fails_long_run workflows/competing_retries_fill_journal workflows/limit_fails_wide_run`.

## Cost

A journal may have about 78,000 lines, in the same 16 MiB, and its replay takes longer. A run that has given its permit up 2,000 times keeps it, even from a run that would end its refusals.
