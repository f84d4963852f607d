# A result that came through a `gather` passes for the twin of later losers

**Open.** Lost data.

## How it showed

[An independent test](../finds/twin-fixes.md) found it. A worker's run debits a key in a `gather`, under a timeout that never fires. A later debit of that key times out, and is named but not undone.
In a run that did this under `6fd6bd7e`, the replay meets an old rule there, and so keeps all the old rules. A later race of twins then loses the winner's hold in silence, as it did in that release.

## Cause

[The fix for held results](held-twin-is-reversed.md) cannot tell whether a combinator still holds a result while a timer or a signal is awaited.

## Why it stays

The bug that this replaced lost a hold in silence in plain use, so that fix was kept. Leaving timers and signals out would bring it back for a `gather` of a step and a signal. The SDKs should tell the node which results their code has taken. That has not been tried.

## Test

`python/loser_after_gather_is_kept` and `python/false_twin_keeps_old_rules` are expected to fail.
