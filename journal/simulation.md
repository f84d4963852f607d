# Simulation

The bugs that matter need several faults within milliseconds of one another, and real processes reach those seldom and
never twice. `crates/simulator` runs the production nodes and log recovery in virtual time: a seed of a generated
application costs about 45 ms of one core.

    TIDEWATER_SEEDS=0..100000 cargo test --release --package tidewater-simulator --test seeds -- --nocapture
    TIDEWATER_SEEDS=0..10000 cargo test --release --package skylark --test simulation -- --nocapture
    crates/simulator/mutations/run

## Knowing who read what, without the tags

A checker that reads tags would repeat the protocol's mistakes.

- **First plan: stamps in the values of a test application.** A delete, a counter and a pool carry no stamp, and it
  would have said nothing about Skylark.
- **Chosen: a transcript of each handler's calls to `State`**, taken outside the code that tracks dependencies. The
  checker matches messages to senders by their bytes, and works out each key's writers from the order of actions and
  verdicts. So any application gets the exactness check, and a serial replay of the survivors.

Fates come from the entries that replicas commit, which must agree. "Saved" comes from the simulated disks' own account.

Two things are only bounded. If an action is done again with the very same bytes, a reader may have used either. And a
contended take may wait for strangers or depend on them. Discards that rest on such a possible dependency were 2,660 of
527,081; every other one was traced to lost work for certain.

## The long sweeps

| workload | seeds | actions | lost | discarded | crashes | bad disks | snapshots | resolves | failed |
|---|---|---|---|---|---|---|---|---|---|
| generated | 100,000 | 60,921,832 | 720,107 | 527,081 | 1,171,404 | 229,711 | 313,100 | 404,969 | 1 (bug 10) |
| Skylark | 10,000 | 9,786,588 | 53,148 | 121,467 | 198,101 | 40,987 | 59,859 | 43,552 | 0 |
| Skylark, growing | 10,000 | 14,225,910 | 72,176 | 138,535 | 323,407 | 66,505 | 216,394 | 61,636 | 0 |

The first took seven minutes on 12 cores, and ran before bug 10 was fixed; the others ran after.

After the last fix, at `411dc4f`, the 100,000 generated seeds ran again, in 95 s on 32 cores. None failed.

## What it found

A seed replays only on the commit that it failed on. All are seeds of the generated workload.

| | seed | bug | fix |
|---|---|---|---|
| 1 | 266 | A new leader replayed its rewound runs before it had listed the rest. Their chains carried a floor that passed live runs, whose steps were then forgotten and refused for ever. | Decide first, then replay all. |
| 2 | 685 | Swapping a dead learner is two changes, so the Raft library logged a joint change of its own, and the node panicked. | Apply changes one at a time. |
| 3 | 389 | A rejoining replica was never trusted once its admission entry had been trimmed. | Compare with the commit index. |
| 4 | 2236 | A member with an old disk reported only to its old peers, so after a power loss no ballot was called. | Report to whoever reports. |
| 5 | 7428 | A learner won a ballot, and led for ever without becoming a voter. | Only voters call ballots. |
| 6 | 3347 | A workflow that had missed a cut resent its doomed chain at every refusal, and counted 63 rollbacks. | Answer a first hop's refusal with the cut. |
| 7 | 5359 | Old members with two bad disks restarted a shard that had moved on, and lost acknowledged work. | Ballots read the coordinator's register. |
| 8 | 3738, 6456 | Two replicas that disagreed on the members called ballots in lockstep. | Non-voters rank last; ballots close at random. |
| 9 | 4683 | Reports from before a ballot turned the winner's handover into another ballot, for ever. | Forget them on being trusted. |
| 10 | 93763 | A late first pull reopened a forgotten transfer, and the receiver spliced two checkpoints into one snapshot. | Chunks name their checkpoint. |
| 11 | 765 (growing) | Since bug 5's fix, a learner with the best log called no ballot, while a voter that took it for promoted waited for it. | It stands if it is waited for, and promotes itself. |
| 12 | 929 (features, growing) | A replaced leader woke and answered two copies of one step, and the workflow counted two rollbacks for one lost action. | As for 13. |
| 13 | 8145 (features, at `6eed95d`) | A lagging home read two answers with one lost point, to two copies of a chain, before any good one. It counted two rollbacks. | A run counts each cut once. That replaced a special case for each bug, which a staged test with two children got past. |

Bugs 8 and 9 showed only after a quarter of the seeds were made sieges: 20 to 60 quick faults at one shard. The model
check found three ways for a ballot to lose a commit that tens of thousands of seeds had missed, so neither replaces
the other.

Bug 7 stood as a limit for a while, with the budget of bad disks narrowed to avoid it. [rejoining.md](rejoining.md) has its fix.
With the budget widened again, 30,000 generated seeds passed.

## Can the checkers fail?

Each break was a patch then, and is now [a switch](checks.md#deliberate-bugs-as-switches). A sweep of 2,000 seeds stops at about its tenth failure.

| break | first failing seed | failing seeds | promises broken | failing scenarios |
|---|---|---|---|---|
| absent-key-depends-on-nothing | 32 | 11 of 266+2000 | 1 3 5 6 | 0 |
| acknowledge-before-the-flush | 0 | 41 of 41+41 | 1 2 3 4 5 6 7 8 9 | 73 |
| add-up-lost-actions | 1 | 36 of 61+148 | 6 | 2 |
| age-by-the-clock | 2 | 21 of 422+570 | 2 8 9 | 0 |
| call-again | 1 | 42 of 69+55 | 2 9 | 3 |
| call-before-the-barrier | 0 | 45 of 52+44 | 1 2 3 5 6 7 9 | 7 |
| commit-probe-ignores-the-silent | none | 0 of 2000+2000 |  | 3 |
| contend-with-everyone | 1876 | 1 of 2000+2000 | 6 | 1 |
| count-on-unsettled-returns | 1381 | 1 of 2000+2000 | 3 | 2 |
| cut-one-too-late | 1 | 30 of 61+52 | 1 2 3 5 6 7 9 | 16 |
| deposed-leader-keeps-its-work | 0 | 16 of 91+2000 | 3 | 0 |
| drop-a-tag-entry | 1 | 18 of 78+2000 | 1 3 5 6 8 | 5 |
| fail-an-unknown-step | 0 | 17 of 64+2000 | 3 5 9 | 0 |
| forget-a-cut | 0 | 34 of a sweep that hung | 1 2 3 4 6 8 9 | 2 |
| forget-refusals | 0 | 26 of 52+2000 | 2 | 0 |
| forget-steps-too-soon | 1 | 28 of 184+1367 | 2 | 3 |
| freezes-stay-short | none | 0 of 2000+2000 |  | 1 |
| grant-pledges-nothing | not swept | | | 1 |
| idle-shard-pins-the-log | none | 0 of 2000+2000 |  | 1 |
| keep-the-lowest-index | 0 | 42 of 41+43 | 1 3 4 5 6 | 23 |
| learner-never-stands | none | 0 of 2000+2000 |  | 1 |
| members-take-a-reserved-index | 2 | 30 of 170+162 | 5 | 3 |
| never-offer | 0 | 17 of 156+2000 | 2 8 | 1 |
| never-send-again | 6 | 24 of 118+2000 | 2 | 6 |
| notice-vouches-for-any-incarnation | 705 | 2 of 2000+2000 | 1 3 5 6 | 4 |
| one-thread-vouches-for-all | none | 0 of 2000+2000 |  | 1 |
| read-without-a-point | 0 | 40 of 40+2000 | 1 5 | 1 |
| recovery-does-not-sync | 9 | 21 of 147+515 | 8 | 0 |
| recovery-election-by-majority | 6 | 25 of 137+238 | 1 2 3 4 5 6 7 8 9 | 11 |
| recovery-election-without-the-register | none | 0 of 2000+2000 |  | 6 |
| refuse-for-unsettled-takes | 154 | 5 of 2000+2000 | 3 | 1 |
| remove-before-confirming | none | 0 of 2000+2000 |  | 2 |
| remove-before-registering | none | 0 of 2000+2000 |  | 1 |
| replay-ignores-keys | 0 | 18 of 61+2000 | 2 3 5 6 9 | 0 |
| replay-runs-ahead | 0 | 13 of 171+2000 | 1 3 5 6 7 | 0 |
| reply-before-the-barrier | 1 | 47 of 42+75 | 1 3 5 6 | 33 |
| retire-without-a-mark | 8 | 13 of 226+2000 | 9 | 0 |
| roll-back-everything-after | 1 | 33 of 136+116 | 1 2 3 4 5 6 7 8 | 2 |
| scan-names-an-unsaved-child | none | 0 of 2000+2000 |  | 1 |
| seal-waits-for-own-disk | none | 0 of 2000+2000 |  | 1 |
| send-after-a-failed-read | 62 | 3 of 2000+2000 | 3 | 1 |
| settle-out-of-order | 13 | 11 of 366+2000 | 3 9 | 1 |
| survivor-left-behind | none | 0 of 2000+2000 |  | 1 |
| takes-depend-on-strangers | 13 | 10 of 395+2000 | 6 | 3 |
| trust-an-old-disk | 11 | 23 of 170+243 | 1 2 3 4 5 6 7 8 9 | 1 |
| trust-before-catching-up | 1628 | 2 of 2000+2000 | 8 | 1 |

All 47 were caught (one has since gone with [receipts](receipts.md)), 12 of them by scenarios alone. The two counts of seeds are for one build and for mixed builds.
CI checked only that the patches still applied, and not that they compiled.

The first round showed three gaps, since closed:

- Nothing noticed that recovery did not sync, because one such disk is within the budget. A sound disk must now come
  back with every flush that its node was told of.
- No seed stages a replaced leader that vouches for an empty replica. A scenario does.
- A stolen index showed only if a crash fell between two entries: 2 seeds in 2,000. It is now checked directly.

Two breaks make one turn of a node loop for ever, which virtual time cannot stop, and one of them filled the machine's
memory. So the script limits memory and time.

## Faults that last

The seeds mended every fault before they asked for progress, so they missed each stall that lasts only as long as some lesser fault. `NeverMended` (`run/lasting.rs`)
follows the storm with faults that stay: dead nodes, cut and narrow links, slow and hung disks. One is mended only if, by what was done to the cluster, a shard has no quorum
that may vote. Every workflow must then end, and each shard must be caught up, or name a faulty node as what it waits for. That is what the operator's commands look at.

| fix taken out | failing seeds, of 200 |
|---|---|
| [elections back off](bugs/slow-syncs-no-leader.md) | 9 |
| [a dead learner is given up](bugs/dead-learner.md) | 10 of the first 115 |
| [rejoining goes round a cut link](bugs/cut-link-and-restart.md) | 10 of the first 65 |
| [a leader with a hung disk steps down](bugs/hung-disk-leader.md) | 2 |
| [a trusted quorum keeps its votes](bugs/trust-given-up.md) | 2 |
| [a hung disk counts as silence](bugs/hung-learner.md) | 8 |
| [failed handovers back off](bugs/failed-handovers.md) | none; it was found by one of 1,500 |

It found the last two. Its shards are too small to fill a narrow link, so those bugs have only their stories. It asks for a majority of whatever voters a shard has, or for the two that stay if the other
[two of four are in one domain](bugs/two-voters-in-one-domain.md).

## A shard on the move

A step of a move lasts a few flushes, and few layouts let a replica move within its machine. So `Moving` (`run/moving.rs`) has two nodes on each machine, and keeps
draining the members of one shard, in half of the seeds the coordinator's. Just after a change of members, an election or a rejoining, it crashes, cuts off or
stalls any part of the voters. Disks go bad as in the other sweeps. It can be combined with overrides and with lasting faults.

It found [an event that came too soon](bugs/trusted-said-too-soon.md) and [elections that never ended](bugs/deaf-rival-hurries-elections.md), and no lost commit.
With any majority of the new three taken for a quorum of the four, 11 of its first 770 seeds fail.
