# A search for paused runs does not replay workers' sleeping runs

**Open.** Broken promise.

## How it showed

An independent test of the commands found it. After a deploy that fitted none of ten sleepers, `workflows list --state paused` found none. All paused when they woke.

## Cause

The search replays inside the node, and a worker's code is not there.

## Why it stays

It was not attempted. A worker is sent a history only with an open activation, which a sleeper lacks. The fix is a trial like that in `trials.rs`, with the decided activations alone, judged by `check_replay`.

## Test

`tools/cases/run operator/deploy_check_misses_workers_runs`.
