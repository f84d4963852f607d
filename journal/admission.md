# When to refuse, and whom

## The problem

There were four mechanisms, each added for a case that the last had missed: a window for everything, suspects, a window for each
suspect, and a list of stopped shards. They are in `85ae6c4`. Their windows could not go below 128 runs, which at 40 homes is
over 5,000, and a chain counted as late only past 56 to 196 ms. So with the whole host overloaded they refused almost nothing, and queued for 9 to 33 s.

## The design

[design.md](../docs/design.md#overload) has the rules, and `shard/admission/` the code. There is one signal, a chain's delay, and
one kind of limit, a lane. Two questions are kept apart, because they want opposite answers:

- **Whether to refuse** is answered slowly, as in CoDel. A refusal costs its client a second, so a stall is better waited out. The
  exception is a queue that grows just after demand has jumped: that will not pass, and waiting 2 s would make it a second long.
- **How much** is answered quickly and tightly, by a window that follows the delay, as in Swift and Breakwater.

| not built | why |
|---|---|
| Each shard measures its own queue, and hands out credits or a priority level (Breakwater, DAGOR). | The queue is in sockets, other nodes' outboxes and the scheduler, where a shard cannot see it. In a general overload it is spread over ten hops, and each looks short. With 40 homes and 400 shards, a pair sees 20 chains a second. |
| Each hop stamps its one-way delay, less the least that it has seen (LEDBAT). | It would name the slow shard exactly. It costs bytes and a lookup at every step, and still cannot tell a shard that has moved away from one with a standing queue. |
| A rate in place of a window. | A window gives a cluster less at once when it slows down. A rate learns that a round trip later. |

## Figures

In the simulator (`features/overload.rs`), with clients that time out after 2 s and try three times. Times are to the reply, which takes 22 ms at rest.

| | 3 homes | 40 homes |
|---|---|---|
| twice the capacity: goodput, and p99 of the admitted | 100%, 35 ms | 100%, 37 ms |
| the same, in its first second | 99%, 173 ms | 99%, 210 ms |
| capacity falls to two thirds of the load | 100%, 35 ms | 100%, 41 ms |
| one shard at 1.5 times its capacity: its goodput and p99; the others' p99 | 100%, 36 ms; 22 ms | 100%, 38 ms; 22 ms |
| a stall of 500 ms, or a shard 200 ms further away | nobody refused | nobody refused |

On real processes, with `skylark bench` ([how](../docs/drivers.md#bench)). **The host was busy with builds and other clusters,** so these are
single runs, and the rate marked \* was given, not found: it is about twice what held 15 ms that day. Times are to the gateway, and memory is the largest node's, against before.

| | rate | offered | goodput | p99 of the admitted | 503, p99 | memory |
|---|--:|--:|--:|--:|--:|--:|
| 3 machines on 6 cores | 4,757 | twice | 199% | 34 ms | none | 1.8 times |
| the same | 4,757 | five times | 161% | 87 ms | 20 ms | 1.9 times |
| 400 instances on 12 machines, 10 cores | 8,000\* | twice | 109% | 43 ms | 11 ms | 1.4 times |
| 400 instances on 80 machines, 12 cores | 3,000\* | twice | 101% | 53 ms | 16 ms | 1.3 times |

Batches grow with the load, so twice the rate that holds 15 ms is often no overload at all. A machine lost at 80% cost no refusal.
The clients' last retries came about 2 s after each overload. The host's noise hid when the p99 was back under 15 ms; the median was within 2 s of those.
In a profile at 8,000 a second, the functions of admission came to under 0.1%.

A tight target has its price. On four crowded cores, far past their limit, the old windows gave 8,000 a second at a p99 of 389 ms,
and the new ones, without shedding at the ingress, 4,300 at 48 ms.

## Refusals are most of the work

With three attempts each, twice the capacity is nearly six times the requests. A refusal that went to the home and back took roughly 36 µs, against
200 for a checkout, so refusals took more of the processor than the admitted did. An ingress now refuses for a saturated home, and sends it twice what
it takes. Most of what is left is HTTP/2 itself. The median refusal takes about 1 ms; it was 5 to 9. We have no clean figure for the goodput that this saves.

The price is that a repeated start may be refused although its workflow exists. Refusals for one slow shard are never made at the ingress, which cannot tell where a request is bound.

An HTTP thread's own queue is hidden from the home, so the thread times it, and refuses once it has stood for a second. That has a unit test, but no run has isolated it.

## Which shard is it?

On 80 machines the most popular hotel has an eighth of the traffic. Offered 300,000 a second, its queue grew until 6% of all clients timed out, while most
chains were quick. A home cannot see which shard on a route was slow. Going by the majority of the chains through each shard failed the
[independent check](independent-check.md#found), which flooded the slow one until the majority was late everywhere.

What marks the slow shard is not that late chains pass it, but that prompt ones do not. That rule stayed. A stopped shard is now the same thing as a slow one, with a lane of
its own, which narrows to one place once the home is half full. An overdue chain is blamed on the one shard that has been silent longest, so no set of scouts is needed.

## A slow outside

At 500 ms a charge, 30,000 a second are 15,000 open calls. The limit of 1,024 was there to bound what a failover leaves in doubt, and calls that have reached the outside are not in doubt.
So it now holds for calls that have not been made, and an outside that answers slowly earns more room, two places for each answer. 30,073 a second went through with no refusal, at a median of 10.3 ms and a p99 of 39.

Chains were also sent again after 274 ms, whatever they usually took. That would have doubled this load, and any overload's. The wait now grows with the slowest recent chain.

## Wrong guesses

- **That a window could let go of runs after a fixed time.** Behind a backlog of seconds, 40 homes kept adding to it, took its length for distance, and goodput fell to a sixth.
  A run now keeps its place for as long as chains have lately been taking.
- **That a window at its narrowest proves that the delay is no queue.** With 40 homes a few are there by chance. They raised their targets, pushed the others down, and all ended at a p99 of 200 ms.
  Asking that a window *stay* narrow failed the other way: on a jittery host it wanders, and goodput stuck at an eighth. It now goes by the mean, against the lane's usual load, and the target rises by only a quarter.
- **That prompt chains clear the shards they passed, and no others.** Sold-out checkouts turn back before the barrier, and made suspects of every shard after it.
- **That a slow shard hurts only its own checkouts.** Their intents filled the payment shard's room, and everyone waited a second. The last quarter is now kept for steps whose inputs are durable.

## What is left

- **With one shard starved or stopped, the others' p99 was 4 to 10 times the usual** on the busy host, against a limit of 1.5. While that room is crowded they wait
  for a second flush. What else slows them was not found: the profile is flat. When a shard returns from 12 s, everyone waits 2 to 3 s behind its backlog.
- A shard that suddenly loses nine tenths of its capacity has a backlog of many seconds by the time that 2 s are waited out.
- A surge within 5 s of any failover is not acted on for 2 s, since the clients of a frozen machine look like one.
- A lane that loses much more than a third of its capacity settles at a longer delay than the target.
- A workflow that awaits each step is refused only for its first, so a slow shard further on holds back everyone, or nobody.
- Scouts to a stopped shard wait too, so after some two hours of one outage the homes are full, and refuse everything.
