# A task that a route has spawned could block its node's ingress for good, and nothing noticed

**Mended.** Hang.

## How it showed

By trying to stop a node as a careless application. A route spawned a task that blocked its thread. A minute later that ingress still answered nothing, not even `/healthz`.
The node had not restarted, and `status` was healthy. Its shards and the other ingresses went on, and nothing was lost.

## Cause

[The watchdog](poisonous-run.md) times each poll of a route. A task runs on the same thread, but between those. By reading, so does the `Drop` of a route whose client has hung up.

## Fix

While no route runs on such a thread, the watchdog gives it an empty task twice a second. Until that has run, the thread counts as being in its last route. So the log warns after a second, and the node restarts after 15 s.

## Test

`a_task_that_a_route_has_left_and_that_never_returns_is_noticed`, in `processes/poison.rs`.

## Cost

An idle thread that has run a route wakes twice a second. On a busy ingress the last request may be another than the guilty one. Requests just like it then get a 503 for a while, and a retry of the guilty one costs another restart.
