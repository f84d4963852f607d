# Calls that a failover leaves in doubt

**Problem.** A new leader closes every call whose intent is in the log and that has not reached the outside. Skylark's
contract allows that for 1% of a run. `pause-payment` uses about 8 of its 14, and the cap is 1,024 a shard.

**How many there are.** In the simulator, at 10,000 calls a second and an 8 ms flush:

| the leader | calls closed | that is the calls of |
|---|---|---|
| is killed | 90 | 9 ms |
| is paused | 90 | 9 ms |
| sends, and hears no acknowledgement | 251 | 25 ms, after which a leader whose log lags takes no work |

A scenario in `effects.rs` holds those spans. So one failover passes 1% only in a run of under 0.9 s, or 2.5 s for the
deaf leader. `pause-payment` pauses three times, each aimed at a checkout under way, at 150 a second: 3 x (1 + 1.35) is 7.
The cap is reached only if calls are also queueing between the leader and the outside.

**Can the unsent ones be told apart?** We kept none of these:

| option | why not |
|---|---|
| Log "about to call" first. | It is a second flush before every call, and only moves the doubt. |
| The old leader says what it never sent. | It is dead or silent, and its checkouts may not wait for it. |
| Both followers say how far they had acknowledged. What neither had, the old leader cannot have called. | Sound, and free on the main path. But it helps only after a kill: followers go on acknowledging to a paused or deaf leader. It does nothing for queued calls, which are what reaches the cap. And it would let a second incarnation make a call, which is the rule that at-most-once rests on. |
| Stop logging intents sooner when the log lags. | Each slow flush would then cost the calls behind it another. |
| A lower cap. | A shard makes at most that many calls in the time that one takes, so a slow outside would throttle it further. |

## A crash just after a stall

The independent check closed 917 of 70,602 checkouts with one crash, at 1,000 a second. A stall of 1.9 s had ended, its
whole backlog logged its intents in one flush, and that flush's leaders were killed. The cap, sized for the highest
rate, was a hundred times what this one needed.

So intents now pass through a **window** that follows the rate. It starts at 128 for each 8 ms of flush, widens by one for
16 calls made while a quarter of it is in use, and narrows likewise. A backlog of 900 drains in seven flushes, and a crash
closes 160 of it at most. A steady rate ends with four times the room that it uses. Calls already made do not count, so a
slow gateway is not throttled. Two scenarios in `effects.rs` hold both ends. The options below were reasoned, not built:

| option | why not |
|---|---|
| Double the window each flush, as TCP does. | The last flush of a backlog then holds half of it. |
| Allow the calls of the last 30 ms. | It throttles a disk that is slower than its setting says. Counting calls needs no clock. |
| Start at 32. | A shard that starts cold at 5,000 a second would queue. |

The price: a shard that goes from quiet to over about 10,000 calls a second queues until its window has widened, which
for 30,000 on one shard takes some 15 flushes.

## What remains

**Rate x flush is a floor.** Every call waits a flush between its intent and the outside, so a leader that keeps up has that
many in doubt at any moment. For a run of `T` seconds on `S` shards, one crash closes `flush / (S x T)` of it:

| flush | one shard passes 1% in a run shorter than | six shards |
|---|---|---|
| 8 ms | 0.9 s | 0.15 s |
| 200 ms | 20 s | 3.3 s |

That is the 1.2% that `kill-during-recovery` saw when payment's one leader was a victim at 200 ms. No window helps there,
and the schedule still spares payment. **A short run can also pass 1% if a failover meets a queue for the gateway, or a
backlog**: one window on each shard that fails is 1% of a run of 13,000 to 16,000 calls.
