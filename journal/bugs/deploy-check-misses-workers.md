# A search for paused runs did not replay workers' sleeping runs

**Mended.** Broken promise.

## How it showed

An independent test of the commands found it. After a deploy that fitted none of ten sleepers, `workflows list --state paused` found none. All paused when they woke.

## Cause

The search replays inside the node, and a worker's code is not there.

## Fix

The home sends a worker the run's decided activations and one empty one, compares the replay with the journal, and keeps nothing. The page waits for those answers. Without the empty activation, the last real one would not count as replayed, and would take the new side of every patch.

## Test

`tools/cases/run operator/deploy_check_misses_workers_runs`, and `a_search_finds_just_the_sleeping_runs_that_no_worker_fits`.

## Cost

One replay in a worker for each sleeper that is searched, 16 at a time on a shard. Only one worker is asked, so while builds are mixed a run may be listed that another build would fit.
