# Calls that a failover leaves in doubt

**Problem.** A new leader used to close every call whose intent was in the log and that had not reached the outside. In the
simulator, at 10,000 calls a second and an 8 ms flush, that was 90 calls for a leader that was killed or paused, and 251 for one that
sent and could not hear. So every wrong suspicion cost customers. And a handover had to drain its calls and its barrier first: a slow
leader that could not do so in time stepped down, and threw away its unsaved work too.

## Testimony

An intent now names its node and its point. A leader that inherits one asks, and closes it only if nobody can tell it better.

| who says | what | then |
|---|---|---|
| the old leader | it never called, and never will | The new one logs an intent of its own, and calls. |
| | the call is under way | It waits for as long as that is repeated, and is passed the answer. |
| all its followers | they never acknowledged the entry | As the first. They acknowledge nothing to a leader that they have abandoned, so a kill leaves them a flush behind. |
| the winner of a recovery election | it never acknowledged the entry, and no voter's disk has it | As the first. This is for a leader that died with a follower. |
| nobody, for 4 s; or those who might know are gone or have restarted | | `resolve` |

So a handover drains nothing, has no time limit and is never given up. The leader seals, and passes the lead on when that entry commits.
It also volunteers its testimony, and a process that is told to stop waits for that and for its calls.

| option | why not |
|---|---|
| Log "about to call" first. | It is a second flush before every call, and only moves the doubt. |
| The old leader goes on to make its uncalled intents. | It would need its barrier, and the fates of other shards, on a machine that was just found unwell. |
| The successor calls under the old intent. | The leader after it would be told the same, and call again. |
| The old leader lists the calls that it made. | A restart empties the list. |
| One message for all of an incarnation's calls. | With the answers, it has no bound. One for each call is as many as the chains that are sent again anyway. |
| Stop waiting when a link breaks. | A reset looks the same. Only a refused connection counts, and if that is wrong a call is closed, never repeated. |
| Believe a restarted follower's disk. | It may be an old one. Only all of them together, at one moment, outweigh one bad disk. |

[The model](model-checks.md#calls) makes a second call under ten wrong variants, and `scenarios/takeover.rs` catches five of them in the code.

| the payment leader, at 1,000 calls a second in the simulator | calls closed before | now |
|---|--:|--:|
| is killed | 9 | 1 |
| is paused, and comes back after 3 s | 9 | 0 |
| cannot hear for 3 s | 25 | 0 |

The figures for before are those above, divided by ten. No story in `faults/live.rs` closes any, and none with a handover rolls
anything back. `kill-during-recovery`, with payment among its victims, had failed 6 runs of 7 at 2.9 to 3.9%. It passed 5 of 5,
with 0 to 4 of about 1,500 unresolved, on a host that others were loading.

**What we got wrong.** This page had rejected the old leader's word because "its checkouts may not wait for it". Only the few in doubt
wait, and they would otherwise fail. It had rejected the followers' because a second incarnation would make the call, which a second
intent answers.

**The price.** After a power cut, the calls in doubt wait 4 s before they are closed. And the last kind of testimony rests on there being
one bad disk at most: with two, a call could be repeated although the third replica holds its intent.

### What a second reader found

No second call, and no call before its barrier, by reading or in the sweeps. But three stories in `scenarios/live_callers.rs` failed:

| story | cost | mend |
|---|---|---|
| The record of an answer is rolled back, and its leader lives. | The leader asked itself, and waited 4 s. | It resolves at once, as it did before. |
| The successor has a backlog. | Testimony was work, and waited 4 s behind it, which is as long as an inquiry lasts. | It travels with the log's entries. Not as urgent, since an answer may be large. |
| The old leader stops, and its successor's entry is full. | Its last word was dropped, to be asked for again, and the call closed. | The word is kept, and the step waits for room. |

The intent and the messages had also changed their encoding under the same wire version and formats. Those are raised.

## A crash just after a stall

The independent check closed 917 of 70,602 checkouts with one crash, at 1,000 a second. A stall of 1.9 s had ended, its
whole backlog logged its intents in one flush, and that flush's leaders were killed. The cap, sized for the highest
rate, was a hundred times what this one needed.

So intents now pass through a **window** that follows the rate. It starts at 128 for each 8 ms of flush and round trip, widens by one for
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

**Rate x flush is a floor** when nobody can testify, because all three replicas die. A leader that falls silent
[now costs 20 ms of it at most](bugs/crashes-leave-many-unresolved.md). For a run of `T` seconds on `S` shards, one such crash closes `flush / (S x T)` of it:

| flush | one shard passes 1% in a run shorter than | six shards |
|---|---|---|
| 8 ms | 0.9 s | 0.15 s |
| 200 ms | 20 s | 3.3 s |

**A short run can also pass 1% if a crash meets a backlog**: one window on each shard that fails is 1% of a
run of 13,000 to 16,000 calls. After a change of members or a split, the followers are not asked about earlier intents.

A live process forgets its calls if it finds its table damaged, or reboots for a disk error, and those are closed. An answer that was
not saved when its leader was deposed is not passed on: `resolve` has to find it again. Word that a call was never made
is [now logged](bugs/planned-stop-closes-calls.md), and moves with a split. What a parent is told after it has released the slots is not passed on.
