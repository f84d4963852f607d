# A search left out a sleeping run that an unsaved signal had ended

**Mended.** Wrong answer.

Found by an independent test of speculation.

## How it showed

`state=sleeping` listed a run, then nothing, and after a rollback the run again.

## Cause

A search waits for the runs that may have matched before their unsaved work. It asked that only of the plain states, and never of sleeping, stuck or paused.

## Fix

Any run may have slept. One may have been stuck if it was ten seconds old at its last action, and paused if this leader has seen it so. Counting every run for those two would have held up the search for stuck runs in the very outage that it is for.

## Test

`tools/cases/run speculation/search_drops_a_sleeper`.

## Cost

Those searches wait for more runs' unsaved work.
