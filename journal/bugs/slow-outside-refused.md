# When the outside turns slow by seconds, a small cluster refuses with room for a quarter of a minute

**Mended.** Broken promise. Effects now report their slow calls, and those runs take no room: see [the gate](../gate.md). The rest of this page is from before that.

## How it showed

Three nodes shared two cores, and the gateway began to take 3 s for each charge. Of 1,000 checkouts a second, most were refused for 13 s, and none
after 17. At 300 a second and 4 s it lasted 11 s. At 500 and 6 s, checkouts reached the gateway late for 14 s. Every one got in by retrying, and the books balanced.

It is not new. And with a gateway that takes over 5 s, every client is also told to try again after that time, although its checkout runs.

## Cause

Until its first answer, a slow outside looks like a dead one, and [that must not fill a home](dead-outside-refuses-others.md). Such a node's bound
is 128 runs. After that answer the bound grows, but each start [earns less than its place](../admission.md#long-trips), or an outside that queues would be
flooded. So the runs go in waves, one call apart, and it takes three or four until there is room for all. It is the [cold start](cold-start-refused.md) again, with a smaller bound.

## What is left

All of it. It needs calls that turn seconds slower at once, and over about 40 workflows a second for each home of a small node. The refusals can be
retried, and end by themselves. Nodes with more cores have a larger bound.

No rule can avoid those before the first answer and still refuse for a dead outside. For the later ones, three were tried in the simulator,
at 1,000 a second and 3 s, where 17,091 attempts are refused in 12 s:

| | refused | for |
|---|--:|--:|
| A start earns its part of a place against 125 ms, in place of 250. | 14,111 | 12 s |
| Against 60 ms. | 13,391 | 13 s |
| Overdue runs give their times to the home's lane. | 17,055 | |

None ends it sooner, and the first two would let more into an outside that queues, so none was kept. Word from the calling shard that a call has left would tell a slow outside from a queue inside the cluster, but not from one at the outside.

## Test

`a_small_home_refuses_nobody_once_an_outside_that_has_turned_slow_has_answered`, in `features/long_trips.rs`. Marked as expected to fail. It first demands that the refusals do end.
