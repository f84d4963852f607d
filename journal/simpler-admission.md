# Taking admission's mechanisms out, one at a time

**Problem.** [Admission](admission.md) has many rules and six known issues, and an effect can now [declare its rate](rate-limits.md). So we meant to remove each rule that adds nothing to goodput or recovery, above all those that guess an external system's capacity.
**Only one small rule costs nothing, and only that has been removed.** The guesses protect effects that declare nothing, which is the default, and Skylark's charge is one.

[The trial's patch](simpler-admission.patch) applies to `e897bacf`. `WITHOUT=window,dry` switches rules off, and `SEED` varies the simulations.

## In the simulator

Windows faced all the simulations of admission, and each other rule those that bear on it. Figures are from one seed unless the row says otherwise. Goodput is answers a second that came within the client's 2 s.

| without | switch | goodput or recovery | other cost |
|---|---|---|---|
| windows | `window` | Behind an external system that takes 50 calls a second, 7 in place of 50. | At twice the capacity, a p99 of 627 ms in place of under 60. |
| a window's renewal by trial | `trial` | There, 44 or 45 in place of 50, under seven seeds. | |
| counting overdue runs as its work | `strandedend` | There, after a rush, 33 in place of 48. | |
| keeping it through an outage | `notestranded` | Afterwards, 405 in place of 999. | |
| dropping one that does harm | `harmful` | After a passing delay, 179 of 1,000. | |
| slow start after it | `slowstart` | With heavy steps, 139 and 711 of 1,000 under two seeds of eleven. | |
| the cap on its queue | `lasted` | After outages of about 3 s, 772, 992 and 305 of 1,000. | Forty homes have a p99 of 184 ms in place of 54. |
| the time of calls in the bound | `calltime` | With calls of 500 ms, 8,834 in place of 13,251. | |
| the bound's giving way to heavy steps | `fitting` | 525 of 1,000, and none at all 15 s after the overload. | |
| a queue's growth when it runs dry | `dry` | 441 are still refused 8 s after an overload. | |
| the circuit breaker for each effect | `outsides` | All ten payments beside a dead mailer are missed. | |
| the sweep for ends that wait | `sweep` | A stopped shard keeps out a workflow that does not need it. | |
| windows for single shards | `shardwindow` | The same. | The slow shard's p99 is 1,825 ms in place of 46, and in a burst the others' is 905. |
| one shard's share of the bound | `share` | The same. | In a flood, the other shards' p99 is 330 ms in place of 22. |
| comparing a shard with its siblings | `lags` | Not measured. | A popular shard is blamed, and the ingress cannot shed for it. |
| topping up the bound | `topup` | The same. | A cold start with room has 3,242 refusals in place of none. |
| earning room for calls, so that all is given at once | `earned` | The same. | A dead external system is no longer held to 1,024 open calls. |
| newest first while the queue grows; while refusing | `lifogrowing`; `liforefusing` | The same. | A p99 of 1,526 ms; of 1,058. |
| the short queue after a refusal | `shortline` | The same. | Refusals take 1.5 s, and a tenth blame the wrong shard. |
| the rules for thin lanes and busy nodes; weighing trips | `thin,busy`; `weigh` | The same. | None here. They were made for refusals that only real processes showed. |
| **the smoothed spread of a lane's waits** | `spread` | The same, in 33 simulations. | None. **Removed.** |

Several rows cost no goodput, and stayed all the same. [The guarantees](../docs/concepts/guarantees.md) say that the admitted take some hundreds of milliseconds, that later refusals come at once, and that other shards go on.
The spread was also made for ten real machines, but [showed no gain there](admission.md#windows-refuse-with-room). We did not run those again.

Removing windows would end [one known issue](bugs/shut-window.md), and make [another](bugs/narrow-outside.md) hit every cluster. No other removal ended one.

## On real processes

Thousands answered a second, in runs of 4 s, worked out as the offer less what was refused or unanswered. The first table is for three nodes on three cores of a shared host.

| offered | unchanged | without the HTTP thread's own refusals (`runqueue`) | without the short queue |
|--:|---|---|---|
| 25 | 3.8; 2.8; 3.7; 3.4; 3.9 | 3.3; 2.6; 3.6; 3.7; 3.5 | 4.1; 3.1; 4.3 |
| 40 | 2.9; 3.3; 3.3 | 2.4; 2.9; 3.2 | |
| 60 | 1.9 | 2.4 | |

Without `runqueue`, seven pairs of nine were worse, so it stays. **The short queue is the best candidate left:** all three pairs were about a tenth better without it, and `dry` would go too. It takes giving up quick refusals.

The second is for 27 cores, from which the physical host took 10 to 45 s in each run. That noise is larger than any difference.

| offered 150, unless it says otherwise | answered | memory, GB |
|---|---|---|
| unchanged | 25; 18; 21 | 4.5 to 4.7 |
| refusals are not held | 26; 21; 23 | 4.0 to 4.3 |
| neither held nor batched, and no `runqueue` | 24; 22; 29 | 4.1 to 4.2 |
| four HTTP threads a node, in place of two | 31; 20; 22 | 4.6 to 4.7 |
| a connection reads 8 KiB a turn, in place of 128 | 26; 21; 25 | 4.5 to 4.6 |
| unchanged, offered 75 | 35; 30; 50 | 3.3 to 3.4 |

Holding and batching were made for [clients that retry at once, on one core](admission.md#refusals-are-most-of-the-work), which these runs do not test.

**Goodput still falls as the offer rises.** On three cores, offered 70,000, the HTTP threads took 61% of the samples, and 27 of those points went to the kernel's clearing of fresh pages.
We infer that these hold open requests, at about 10 KB each. The simulator, in which a refusal is free, shows no such fall. So the remedy is a cheaper refusal, and no rule at the home.

## Requests with neither an answer nor a refusal

[Those at 150,000 a second](merges-and-the-tail.md#other-comparisons) were never sent. The generator kept its connections behind a fair async lock, and held it while dialling.
Such a lock lets one waiter through for each pass of the thread's run queue. More than one arrives in a pass, so the line grew until the thread had 100,000 checkouts open, and counted each further one as unanswered.

| the generator | unanswered, of 600,000 | of those, never sent | longest wait for a connection |
|---|---|---|---|
| with the lock | 291,578; 0; 32,004 | all | 1.7 to 2.9 s |
| waking all who wait for a dial together | none in 15 runs | | 0.1 to 1.0 s |

One run on three cores, with the lock, left a tenth unanswered while refusals took up to 9 s. A cluster that cannot even refuse as fast as requests come can still bring the generator to that limit.

## Wrong guesses

- That the server broke connections, by one of HTTP/2's guards against floods. None broke.
- That slow start was idle. It was under the first seven seeds.
- That the cap on a window's queue only shortened waits. Its own simulations said so, and one about outages did not.
- That windows could go once the time of calls did. The fixed part of the bound is already half a minute of such a system's work: goodput was 7 of 50 again.
