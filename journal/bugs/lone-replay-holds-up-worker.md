# After two deaths of workers, a long replay keeps all other work from the next

**Open.** Hang.

Found by [an independent test of long replays](../finds/replays.md).

## How it showed

A worker was killed during a replay of 40 s, and so was its successor. The third answered no other request for 41 s, in each of the three SDKs. The run then succeeded, and nothing was lost.

## Cause

A request that was open at two deaths is [sent again alone](../../docs/worker-protocol.md), to find out whether it kills workers. The worker refuses all other work until that request's reply.
A replay is one request, however long it is. A long one is also the likeliest to be open when workers die of something else.

## What was considered

No fix was tried. If other work went in between the replay's slices, a death could no longer be blamed on the replay, and code that does kill workers would never be paused.
A fix needs the worker to say which slice it is in, which changes the protocol.

Other workers go on meanwhile, so run more than one.

## Test

`tools/cases/run python/lone_replay_holds_up_worker`, which is expected to fail.
