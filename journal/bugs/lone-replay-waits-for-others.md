# A lone replay that had given up its turn waited for work that might never end

**Mended.** Hang.

Found by [an independent test of the turns of lone replays](../finds/turns-and-heads.md). It came with [those turns](lone-replay-holds-up-worker.md), and was in no release.

## How it showed

Two workers were killed during a long replay, and the third ran it alone. After 5 s it let other work in.

- A call of several minutes began then. Five seconds later the worker stopped taking any work, and the replay did not go on either, until that call ended.
- On a worker that always had other replays under way, the lone one never went on.

## Cause

At `resume`, a worker waited until it had nothing else open. If that was another replay, it answered `paused` and kept the lone one stopped. Neither wait had a bound.

## Fix

At `resume` the replay goes on at once, in all three SDKs. Only the blame waits: the worker says `begun` once its other requests have ended. The node counts the turn from `resume`, so the worker refuses work for 5 s, however long its calls are.
If another replay is under way, the worker still answers `paused`, and the lone one goes on beside the other work to its end.
Other work's turn is now as long as the replay's. It had been as long as that work was refused, so a wait of 100 s before the first turn stopped the replay for 100 s more.

## Test

`tools/cases/run python/lone_replay_waits_for_a_call`. Each SDK also has two tests whose names begin with "a lone replay", beside those of [the turns](lone-replay-holds-up-worker.md#test).

## Cost

A replay that does kill its worker may now do so while other work is open, and is then not blamed. Each such death doubles its first turn, in which it is always alone. So one that kills after 12 s can cost six deaths in place of four.
