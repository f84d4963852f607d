# When to refuse, and whom

## The problem

At `3646300` a home had a window that steered a chain's round trip towards 22 ms. On one host that gave a short wait. Real machines are further apart than that,
so the windows shut: at 12,000 a second, with clients that retry, 13 to 84% were refused. Offered 120,000, ten machines answered 21,000 to 29,000, where `7177834` had answered over 90,000.
That design and its figures are in this file at `3646300`. The four mechanisms before it are in `85ae6c4`.

We want, in this order: no refusal while there is room; no less done under more load; recovery without help; and only then a short wait.

## What was tried

[node.md](../docs/internals/node.md#overload) has the rules that stayed, and `shard/admission/` the code. All figures are from ten virtual machines of 8 cores, with 400 instances
and even traffic. **They are single runs, on hosts that took 0 to 30% of the time,** so differences under a fifth mean little. Rates are in thousands a second, and times in milliseconds.

| a home's bound is | where | near the limit | offered 120 | p99 of the admitted |
|---|---|---|--:|--:|
| a window that never keeps a size that got less done, as in BBR | `aeca67a` | of 60, it answered 51 to 57, and refused the rest | 56, with 436 elections; 73 | 1,500 to 2,300 |
| a window that follows the least wait | `41c184b` | of 65, it refused some; of 60 with retries, it answered 49 | 72 | 901 |
| fixed at 400 runs | a switch in both | | 71; 82 | 536; 350 |
| fixed at 800 | the same | | 85 | 727 |
| fixed, plus a distance taken from the time to commit | not kept | none of 65 refused | 90 to 100 | a median of 500 to 1,000 |
| **fixed, plus a distance taken from pings** | `1e5f20c` | of 80 with retries, it answered 77 | 80 to 100, of 130 with retries | 850 |

- **Every window that learned from waits was fooled.** The rate of a few rounds is too noisy to say which size did better, so the first oscillated. Under the second, 40 homes share
  one queue and each sees only its own delay: one ended with 25 places while others had 4,000.
- **A fixed bound was steady and fair, but is wrong at a distance,** or behind a slow outside. So the runs that are only travelling are added to it, by Little's law.
- **The distance must be one that no queue can lengthen.** The time to commit rose to 500 ms under load, and took the bound with it. Pings wait behind no work, and stayed at 4 to 7 ms.
  With 20 ms of delay and 10 of jitter on every link, 55,000 a second from cold and a burst had no refusal and no election, at a p99 of 1,346.
- **A request waits before it is refused.** Then a bound that is too small for a moment costs a wait, and no refusal. That is what lets the rest be crude.

Windows remain for one slow shard, which a bound on the home cannot shelter the others from. Admission is about 820 lines, where it was 831, so it is hardly smaller.

## In turn with `7177834`, at first

`7fb038d` with 400 instances, and `7177834` with the 50 that it can run. The hosts were busier than when the latter answered 90,000.

| | `7fb038d` | `7177834` |
|---|---|---|
| offered 120,000 for 20 s: answered | 75,800; 70,100; 79,900 | 60,700; 69,400; 71,400 |
| p99 of the admitted | **810; 1,054; 687** | 376; 363; 374 |
| shards that changed leader | 0; 0; **41** | 0; 0; 0 |
| largest node, in MB | 2,015; 2,165; 1,985 | 1,403; 1,531; 1,499 |
| 12,000 from cold, with retries, once | none refused; p99 94; **40** changed leader | none refused; p99 114; none |

No run left a payment unresolved, or rolled anything back. In the last row a machine was judged slow as the load began; one of those hosts lost 54% of a second.

`03d01aa` ran once, on quieter hosts: 90,300 answered of 120,000, the admitted at a p99 of **541**, and no new leader. From cold at 50,000 it refused nobody, but leaders changed **80** times.

## Coming back from an outage

All ten machines lose power for 10 s, while clients come at 56,000 a second and retry until answered. It took four runs.

| build | charges a second after the restart | why |
|---|---|---|
| `03a6254` | 63,000, then falling to none | not found in that run |
| with `Retry-After` spread out (`4f76d4e`) | about 10,000, and falling | The generators spent two thirds of their time in the kernel, and the nodes' HTTP threads were idle. We infer that dials were cancelled by their callers' timeouts. |
| with that mended (`2142320`) | 35,000, then none; a node grew to 5 GB in 15 s | Runs bound for a silent shard took no place. Once all were late, every shard seemed silent, and there was no bound at all. |
| with a bound on those too (`7d8ca91`) | 60,000 to 85,000 from the fifth second, until all were charged | |

At `7fb038d` and 50,000 a second, the 700,000 who had come meanwhile were worked off at 75,000 to 90,000 a second, and nearly all had gone 27 s after the first charge. Every answer was right.
**A few waited for over a minute,** probably because the ingress sheds without regard to who has been trying longest. **Up to 4% still failed their first attempt** for the 25 s after that, as 2% had before the cut.
A machine was then lost for good: the rate dipped for a second, and its 120 replicas were rebuilt in 28 s. The two faults left 1,468 payments unresolved.
`03d01aa` recovered likewise at 56,000, at about 80,000 a second. The simulator shows the collapse with a stall of 8 s, in `overload.rs`.

We did not run the last mend without the spread `Retry-After`, so what that adds is not known. It does nothing for clients that ignore the header.

## Refusals are most of the work

A refusal that went to the home and back took roughly 36 µs, against 200 for a checkout. So an ingress refuses for a saturated home.
The price is that a repeated start may be refused although its workflow exists. Refusals for one slow shard are never made at the ingress, which cannot tell where a request is bound.

With a whole cluster on one core, three times the highest rate still got only 17 to 57% as much done. We had guessed at the cost of reading requests. **The metrics showed that the ingress was shedding nothing:**
nearly every refusal blamed a shard. A home's runs all pass its partner in `payment`, and three quarters passed the popular flights' shard, so those lanes filled before the home's did. A shard is now blamed only if it lags the others of its service.

Then, with six nodes flooded or three besieged. These are single runs on a busy host, good to about ten points:

| the ingress | flood | siege |
|---|--:|--:|
| sends a home 1.2 requests for each answer, where it had sent twice the rate | 59% | |
| and sleeps 20 ms between batches while it refuses over half | 74% | 80% |
| and holds refusals for 1.4 s while it refuses over three quarters | 80% | 84% |
| holds them, but does not sleep | | 75% |

- **Holding is for clients that ignore `Retry-After`.** Without it, a siege of the whole scenario got 52% done, and with it 74%, though against a lower highest rate. It costs a twentieth of a core in a flood, so it now begins at four fifths.
- **Lowering the HTTP threads' priority** gave 30% against 28%. Refusing before the body is parsed would save 2% of the core: the rest is HTTP/2 and the kernel.
- **A thread that is 20 ms behind is not overloaded** on a crowded core. It refused everything while the homes were idle. The limit is now 200 ms.
- **Warming memory took a third of that core for 6 s,** just as a flood began. It now needs a second core.

## Which shard is it?

A home cannot see which shard on a route was slow. Going by the majority of the chains through each shard failed the
[independent check](independent-check.md#found), which flooded the slow one until the majority was late everywhere.
What marks the slow shard is not that late chains pass it, but that prompt ones do not. So a lane goes by its quickest runs.

The [independent check](independent-check.md) found two cases in which `7fb038d` did not shelter the others. Both pass since `03d01aa`.

- **A sudden flood of one slow shard** got 80% of the others refused. It filled the home's bound, and a full bound shows no rising wait to open a window.
  A shard whose service has others may now hold only three quarters of the runs that may queue.
- **A well shard stayed shut beside a dead one,** since its probes went to runs that needed both. A run that needs fewer silent shards than the last probe now goes too.

## A window with no queue

`bad-link-six` of the independent check failed at `03d01aa` on a busy host, and so did 4 of 8 copies run side by side. In the two worst the link had no part:
waits rose to about 200 ms everywhere for a moment, six seconds into the fault. Then one home admitted fewer and fewer, down to about 12 a second of 300, although those took only
30 to 60 ms. It refused the rest for 4 s. The other two show shorter refusals by one home.

The simulator does the same when a delay rises, and then stays 30 ms above what it was. The rise opens a window. Its target is now out of reach, so it shrinks to one run.
It was to go after a second of getting half as much done, but only one run's time was counted for each round of four. Meanwhile the mere presence of a window had shortened the line.

| option | result |
|---|---|
| No window for the home. | Not built. The stories of overload need one for their p99. |
| A least size, as a share of the bound. | Not built. One small enough for those stories is smaller than what this home needed. |
| Judge a window by the rate of the second before it. | After a real loss of capacity it went, and none came back: a p99 of 1,683 ms. |
| **Count the runs by which a full window falls short of two thirds of its first rate, and shorten no line before a refusal.** | Nobody is refused, and the p99 is 903 ms at 1,000 a second and 727 at 10,000. |

The share has little room. At 0.6 that p99 is 1,003 ms, and at 0.75 forty homes lose the windows that one slow shard needs. A wrong window still costs most of a second.

That the real refusals were a window's is inferred from their shape: a build that logged its windows failed 1 run of 14, and had none in that one.
With the mend, 6 of 8 copies failed on a host whose median waits were up to 200 ms for seconds on end. One looks like a window again: one home refused about 1,000 in 3 s.
Three failed 1 s after a mending, two of them as all eight clusters had a follower catching up, and two kept a few requests for just over a second. On a quieter host, 4 of 4 passed, and then 8 of 8.
**So the scenario can still fail where processors are short.** [Another cause](bugs/bad-link-on-a-crowded-host.md) has since been mended.

## Windows refuse with room

Ten machines that could do about 125,000 a second were given 95,000, with bursts. 59,000 and 61,000 attempts were refused, over many seconds. A build that logged its windows showed why.

| what opened a window | mend | refused, in two runs |
|---|---|--:|
| A lane of 4 to 6 runs, out of 500. Its requests come so unevenly that some always overflow. | None for a lane with under a quarter of its home's runs. | 900; 8,900 |
| One round whose runs all ended in the same batch, and so looked like a single queue. | Go by the usual spread. | 43,000; 13,000, on busier hosts |
| The ordinary queue of a node that is working off a burst. | On a busy node it takes a rise of 600 ms. | 0; 0, at 85,000 |

Windows also drifted apart, since homes' targets differ by a millisecond. One home took all it wanted, and then admitted those who had waited longest. The term that evens them out is now shared among the homes.
We first tried to tune it by the window's size, and each value failed another story.

**Windows have now needed five special cases, and have been behind most refusals with room.** On real machines they have never been seen to help. They stay only because six stories ask for a wait under 60 to 200 ms behind one queue.
They should be replaced, perhaps by marks from the shard that has the queue.

## Heavy steps

A second reader gave the simulator a bottleneck of 1,000 steps a second. The bounds held 4.6 s of its work, every client left, and it never recovered. Now each trip adjusts the bound, by how far its time in queues was from 0.6 s.
Light steps never reach that. With 0.8 s the goodput was 62%, and the story asks for 70%.

A wait that is no queue would cut the bound to nothing, and disks that take 700 ms did: at 500 a second, 59,713 attempts were refused in a minute. So flushes are allowed for at their real length, here and in an effect's room, and a sixteenth of the bound always stays.
The reader's other form cut the bound whenever a window was open. It refused 2,408 with room, and was not kept.

## A slow outside

At 500 ms a charge, 30,000 a second are 15,000 open calls. The limit of 1,024 was there to bound what a failover leaves in doubt, and calls that have reached the outside are not in doubt.
So it now holds for calls that have not been made, and an outside that answers slowly earns more room: at first two places for each answer, and now [by its usual time](#long-trips). With the former, 30,073 a second went through with no refusal, at a median of 10.3 ms and a p99 of 39.

Chains were also sent again after 274 ms, whatever they usually took. That would have doubled this load, and any overload's. The wait now grows with the slowest recent chain.

## Copies that cannot be paid for

When the resend budget was empty, one copy in 16 went all the same, by lot. While 6,000 chains waited for a dead outside, it was always empty: of 200 others that were
really lost, 81 had ended 3 s later. Now a copy is put off for as long as its answer had been awaited, but 2 s at least and 8 at most, and all 200 have.
The price is one copy of everything that is held up for over 2 s, and then one in about 10 s, where the lot gave about one in 9.

A budget for each shard or effect was not built: the lost and the stuck may share both. Nor was a word from the shard that holds a chain, which is itself a message for each.

## Long trips

The bound grew only by trips that had ended, so a cold start or a rise in load was refused when a trip was long. These figures are from the simulator's
`long_trips.rs` and `mixed_loads.rs`. All but the last start cold, and nobody is refused in any row now.

| | refused before | with trips counted as they begin | and the share mended |
|---|--:|--:|--:|
| a flush of 200 ms, no step, 12,000 a second | 86,130 | 0 | 0 |
| a flush of 200 ms, five calls, 8,000 | 53,701 | 1,257 | 0, but a quarter were not answered in time |
| 50 ms a hop, no step, 16,000 | 0, but only 13,900 a second were answered | 0 | 0 |
| 50 ms a hop, one call, 8,000 | 6,847 | 0 | 0 |
| 50 ms a hop, five calls, 4,000 | 35,420 | 0 | 0 |
| from 500 to 9,000, with calls of 1.5 s | 24,177 | 36,756 | 8,596 |

- **A trip is counted as it begins.** One that usually takes `d` earns `d / (d + 250 ms)` of a place, which fades over `d + 250 ms`. In a steady load that adds up to what
  Little's law gave before. Each start costs more than it earns, so with nothing coming back the bound fills. A chain counts a commit for each call, and of chains that go side by side only the longest counts.
- **The share of one shard was a ceiling.** Three quarters of the whole bound is less than the distance needs, once that is over three times the fixed number.
  It hit any home whose runs all pass one shard, as they do when two services have the same keys. The share is now of the runs that may queue.
- **An effect's room was the rest.** Its window for intents ignored distance (mended from the second column on). It could not widen with a slow flush, and room for a slow outside took several answers' time to earn.
  Both now follow from how long a call stays open.

| other options | why not |
|---|---|
| Count `d / 250 ms` as a trip begins, as was done at its end. | A start then earns more than it costs. In an overload at 50 ms a hop, goodput fell to 2,713 of 4,000. |
| Do not count a run until its `d` is over. | Not built. Whenever one place was free, the whole waitlist would start. |

In overloads with long trips, and after a stall of the outside, goodput was within a twentieth of what it had been, or better.

On real processes it broke the gateway of 500 ms: 3,900 to 69,000 attempts were refused. A batch of chains that turned back early, or of compensations, dragged the usual times down just as a wave began.
Calls that were not made no longer count, and a trip counts by its length. Two runs then refused 200 and none.

## Could one of the shelters go?

No. Each was switched off in turn.

| without | the stories that fail |
|---|---|
| windows | Six. Goodput holds, but the admitted wait 551 to 1,809 ms at p99, against limits of 60 to 200. |
| the share of one shard | One. In a sudden flood of one shard, the others' p99 is 936 ms in place of 22. |
| the bound on stranded runs | Two. From 3 to 6 s after a stall of 8 s, nobody at all is answered in time. |
| stranding, so that one bound holds all | Five in `bottlenecks.rs`: runs that wait for a stopped shard keep out the others. |

## Wrong guesses

- **That BBR's rule would carry over.** It was our first choice, and did worst.
- **That runs which wait for a stopped shard cost only memory.** True of one shard. The simulator never made all of them seem stopped at once.
- **That one size suits every node.** With a whole cluster on one core, 1,536 runs a node were seconds of work, and clients timed out. Backlogs took 47 and 174 s to go. At 192 for each core they took 6 and 16.
- **That a window could let go of runs after a fixed time.** Behind a backlog of seconds, 40 homes kept adding to it, and goodput fell to a sixth.
- **That prompt chains clear the shards they passed, and no others.** Sold-out checkouts turn back before the barrier, and made suspects of every shard after it.
- **That a slow shard hurts only its own checkouts.** Their intents filled the payment shard's room. The last quarter is now kept for steps whose inputs are durable.

## What is left

[scaling-shared-nodes](scaling-shared-nodes.md) has the last figures from ten machines. Three of these have since been worked on, and their pages
are newer: [lasting refusals](bugs/refusals-outlast-cause.md), [cold starts](bugs/cold-start-refused.md) and [seniority](bugs/seniority.md).

- **At 75 to 80% of the highest rate, some are still refused:** 0.5% in the one run of the last build. A cold start was refused for 9 s, though its backlog was a third of a second.
  No log says why. A first refusal shortens the line and has the ingresses shed, which may keep itself going; or a machine that was losing a fifth of its time had no room.
- **The admitted wait 600 to 1,050 ms at p99,** against a limit of 500, and over twice what `7177834` gives. Their median is 200 to 250. A bound of 128 for a core gave 470, and a tenth less done.
  Turning away anyone who had waited 100 ms at a refusing home changed nothing (641 against 595), so the tail is probably the mailbox of the slowest node.
- **A cold start can be refused with room, if the outside takes seconds.** Until it has answered, it looks like a dead one. At 9,000 a second and 1.5 s a call, 2,181 attempts
  are refused, where 42,872 were: a known failure in `long_trips.rs`.
- **At a distance the bound may be too small.** With 20 ms of delay and 10 of jitter on ten machines, 70,000 a second with bursts had 1.3% refused, while the machines were a third idle.
  A node that is first heard while this one is busy counts as no distance away (`distance.rs`), which is the first suspect. The highest rate at that distance was not measured.
- **A starved machine now gets more refused elsewhere:** 6.5% in `peak-gray`, with a p99 of 2.7 s, where `7fb038d` had 1.4% and 318 ms. That is one run each. Its peers may be too busy to find it slow.
- **A delay that no probe sees** must fit in the fixed number, and one of over 0.6 s cuts it.
- **After an outage near the limit, a few clients wait for minutes,** since the ingress sheds without regard to who has been trying longest.
- A flood of one slow shard is refused by its homes alone, at their higher cost.
- A workflow that awaits each step is refused only for its first, so a slow shard further on holds back everyone, or nobody.
- Probes to a stopped shard wait too, so after some hours of one outage the homes are full, and refuse everything.
