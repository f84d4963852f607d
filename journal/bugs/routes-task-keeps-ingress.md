# A task that a route has spawned can block its node's ingress for good, and nothing notices

**Open.** Hang.

## How it showed

By trying to stop a node as a careless application. A route spawned a task that blocked its thread. A minute later that ingress still answered nothing, not even `/healthz`.
The node had not restarted, and `status` was healthy. Its shards and the other ingresses went on, and nothing was lost.

## Cause

[The watchdog](poisonous-run.md) times each poll of a route. A task runs on the same thread, but between those. By reading, so does the `Drop` of a route whose client has hung up.

## What is left

It needs such a defect in a route of the application's own. A client that tries the next ingress blocks that one too. Restart the node, and move the work to `spawn_blocking`.

No fix has been tried. The watchdog could probe these threads, as it does those of outside calls, and restart the node. But it could not say which request to refuse afterwards,
so each retry would cost a restart. Two of those at once take a quorum from shards that now go on.

The test is `a_task_that_a_route_has_left_and_that_never_returns_is_noticed`, in `processes/poison.rs`. It is marked as expected to fail. It shows only that the watchdog's warning, due after one second, has not come after two.
