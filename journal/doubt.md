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

So **a short run in which a failover meets a queue for the gateway can still pass 1%.**
