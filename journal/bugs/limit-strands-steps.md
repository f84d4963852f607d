# A run far past its journal's limit left seats held, and did not say so

**Mended.** Wrong answer.

## How it showed

A fan-out of 100 holds, each returning half a megabyte and naming its undo afterwards, failed with 30 seats still held.

## Cause

After a breach the code was given results only up to 32 MiB, and then dropped. It never named the undos of the rest.

## Fix

At most 128 chains are under way, with at most 1 MiB each, so the code is now given all of them. Children have no such
bound, and the old limit stays for them. Those that succeed after the code is gone are named in the run's failure, which is
then in doubt. So is an undo that was too large to keep.

## Test

`a_run_that_goes_far_past_a_limit_undoes_every_step_that_came_back`, and
`children_whose_results_come_too_late_for_the_code_are_named`.

## Cost

The journal of a run that is being stopped can reach 160 MiB, where it reached 32. The services held those results already.
