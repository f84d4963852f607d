# Attacks on progress

Someone who wrote none of [the batches from the ingress](bugs/seniority.md), [the trial of windows](bugs/narrow-outside.md) or
[the credit for a cold start](bugs/cold-start-refused.md) tried to wedge a cluster with them. Halts at a start are among
[the attacks on saved work](attacks-on-saved-work.md).

## What succeeded

- [A stuck first HTTP thread held the others' refusals](bugs/first-thread-holds-refusals.md). It is mended.
- [A flood after a short outage of the outside](bugs/flood-after-outage.md). It is open, and passes by itself.

## What was tried in vain

| attack | how much |
|---|---|
| Batches during a split of their home and the death of its leader (`scenarios/seniority.rs`) | 500, each answered |
| Refusals that outlast an overload in which the outside was down for 1 to 20 s | None, 3 s after the load fell |
| The independent check's `overload-alone`, `overload-faults`, `short`, `silences`, and `peak-backlog` at 1,000 a second | Each passed, once. |
| Its `overload-six` | It passed twice, and failed once with a goodput of 66% in the flood, where 70% is asked. The host was noisy in all three. The build before these changes passed twice. |
| Its `overload-room` | Once, on a noisy host. No promise was broken, but it failed because the clients could not send one of the bursts. |
| `checks/stories/run get_in_first`, on two cores | Four times. Seniors got in on all 274 tries. |

Those two failures are not explained by more than the noise, so run both scenarios on a quiet host.

Only read, with no finding: what a hostile client can make a home remember (200,000 digests and 50,000 invitations, which lapse), and whether an idle
cluster can go on refusing (shedding ends a second after the last refusal, and a window two seconds after it was last full). A client with a token can
repeat one senior id to use up the invitations of its batches, but that is no worse than its flood.

## A second attack

Someone who wrote none of them attacked the later fixes: [precedence in a shortage](bugs/race-in-a-shortage.md), [few calls until a first answer](bugs/runs-that-grow.md),
[the node's bounds](bugs/limits-add-up.md), [the wait for the register](bugs/serves-before-registered.md), [names in a split](bugs/split-doubles-shared-stock.md) and [the reply to a kill](bugs/call-after-kill.md).

**It did wedge the simulated cluster, in five ways.** It wedged no real one. Three are mended, and the first two of those had come with these fixes.

- [In a stream of kills, none was answered](bugs/kills-wait-for-each-other.md).
- [Calls that came first and were never answered held up the rest](bugs/first-calls-hold-up-the-rest.md).
- [A leader handed over for ever to a successor that could not serve](bugs/successor-wins-and-cannot-serve.md).
- [Four voters stop if half of their links are cut and one restarts](bugs/four-voters-in-a-line.md). It has been mended since.
- [A shard that has never served halts for two damaged logs](bugs/unfounded-shard-halts.md). It is open.

| attack | result |
|---|---|
| Seeds 1,500 to 8,000: plain, with overrides, and with lasting faults | All held. |
| The same seeds with growth and lasting faults | Four failed: the last three above, and seed 6057. |
| Seeds 1,500 to 2,500 of a shard that is always on the move | All held. |
| Up to eight crashes, pauses, cuts, hung disks and lost registrations just after a founding, in a new cluster or a split, and then mended | 1,500, and each served. |
| One lasting fault of a founder or a coordinator, within 26 ms of a split's founding | 423 of 432 splits ended. In the rest the winner was dead, or cut off from both others, before its first entry left. |
| 300 runs of random plans with races, children and large answers, in 32 MiB, with power cuts and splits | 130, and all runs ended in each. |
| A split while up to 100,000 small rows a second are made, mostly by a key that stays | 15, each within 2 s and with one freeze. |
| An effect's leader is killed every 3 or 9 s, behind up to 500 calls that get no answer | Every sound call was made within 5 s. |
| Skylark on two cores with 2 GiB, grown 16 times under load, with a node killed in each, mostly the coordinator's leader | 15 ended. One gave up at a patience of 30 s, waiting to hand over to a node that had been killed again and again. |
| The same, calm, with 100 clients for 10 s | No refusal, and within 1% of the checkouts of the build before these fixes. |
| A machine killed as soon as Skylark is up, nine times | It served within a second. |

A founding needs all three founders, so those nine splits waited by design. An override started seven. It was refused for the two whose founder was up and heard nobody.

In seed 6057 the sweep asks too much. Two of three voters had restarted, and the best log held the promotion of a fourth, whose disk hung. A recovery election needs that one too, but the sweep counts only
committed members. `status` does not name the hung node there. [Both have been mended since](bugs/hung-voter-unnamed.md).

Only read:

- A queue counts small messages towards the bytes at which it drops large ones. On a node with little memory for each replica, a lasting backlog of some thousand small steps would keep out those over 1.3 KB.
- An effect's first few intents may all wait for a stopped shard. Its other calls then go four a second until one is answered.
- `compensate` [waits for queued chains](bugs/undo-overtakes-queued-step.md) for as long as other branches keep over 128 steps asked for. Branches that do so until it returns would run into the run's limits.
- [The trust under a plain election](bugs/failed-override-costs-votes.md), [repeated cancellations](bugs/slow-cancel-of-crowded-family.md) and [a command's patience](bugs/command-never-gives-up.md) gave no finding. Restores were not attacked.

## A third attack

Two of the three seeds that were left are mended: [4350](bugs/four-voters-in-a-line.md) and [6057](bugs/hung-voter-unnamed.md). The fix for [5670](bugs/unfounded-shard-halts.md) was undone. No real cluster was wedged.

| attack | result |
|---|---|
| 17,000 new seeds, from 200,000 and from 300,000 on: every kind of sweep, and also overrides with growth, and lasting faults with overrides or short turns. Skylark's and the features' had only 100 each. | One failed: [a voter that a late notice retired](bugs/voter-retired-by-late-notice.md). It is mended. |
| Skylark on five machines under load: 31 of `drain`, `undrain`, `grow`, `rebalance` and `restart`, each with a kill, a wipe, a pause, a cut or a power cut in its first moments | Each ended, one only when run again. The books of 11,205 checkouts were right. |
| The same, 11 times, with a machine that stays dead, paused, cut off one way, delayed or on a hung disk until it has been drained | Each drain ended, one after the override that it advised. |

A command that places shards reads the drained machines once. If another is drained meanwhile, it waits out its patience for replicas that will not go there, and succeeds when it is run again.
Not tried in real processes: dedicated nodes, `decommission`, adding machines, and cluster files.
