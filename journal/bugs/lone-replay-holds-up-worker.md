# After two deaths of workers, a long replay kept all other work from the next

**Mended.** Hang.

Found by [an independent test of long replays](../finds/replays.md).

## How it showed

A worker was killed during a replay of 40 s, and so was its successor. The third answered no other request for 41 s, in each of the three SDKs. The run then succeeded, and nothing was lost.

## Cause

A request that was open at two deaths is [sent again alone](../../sdks/protocol/PROTOCOL.md), to find out whether it kills workers. The worker refused all other work until that request's reply.
A replay is one request, however long it is. A long one is also the likeliest to be open when workers die of something else.

## Fix

The replay [takes turns](../../sdks/protocol/PROTOCOL.md#a-long-replay-takes-turns) with other work, and the worker says whose turn it is, so that blame stays exact. That is version 2 of the worker protocol.
The node keeps the time, in `workers/turns.rs`. The SDKs only obey.

| rule | without it |
|---|---|
| A death between turns doubles the later ones. | Other code that keeps killing the worker would keep the replay from its end. |
| A later turn begins at `resume`, though blame begins only at `begun`. | [One long call would stop the replay and all other work](lone-replay-waits-for-others.md). |
| If another replay is under way at `resume`, the lone one joins the other work. | The worker would refuse work until one of them had ended. |

Three designs were dropped on paper.

- Other work goes between the slices, and the node is not told. A sound replay is then blamed for its neighbour's crash.
- The node closes the connection after 5 s, and sends the replay with the others. One that does kill its worker after 40 s then costs eight deaths in place of four.
- Only the last activation runs alone. A death in the earlier ones is then nobody's, and the bug is back one death later.

## Test

`tools/cases/run python/lone_replay_holds_up_worker`, `workers::tests::turns`, `crates/protocol/tests/conversations/replays.rs`, `sdks/python/tests/test_interrupted_replays.py` and `sdks/typescript/test/interrupted-replays.test.js`.

## Cost

A lone replay of over 5 s takes twice as long, and its worker refuses work for 5 s at a time. A node or an SDK of `6fd6bd7e` speaks only version 1, and so gives no turns.
Before its first turn, a lone request still waits for all that its worker has open, which may be another replay or a long call.
