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

Each break is a patch in `crates/simulator/mutations`. A sweep of 2,000 seeds stops at about its tenth failure.

| break | first failing seed | failing seeds | promises broken | failing scenarios |
|---|---|---|---|---|
| absent-key-depends-on-nothing | 20 | 11 of 301 | 1 3 5 6 | 0 |
| acknowledge-before-the-flush | 0 | 39 of 41 | 1 2 3 4 5 6 7 | 31 |
| recovery-election-by-majority | 5 | 12 of 310 | 1 2 3 4 5 6 8 | 7 |
| recovery-election-without-the-register | none | 0 of 2000 |  | 3 |
| call-again | 1 | 22 of 62 | 2 | 3 |
| call-before-the-barrier | 1 | 24 of 49 | 1 2 3 5 6 | 7 |
| contend-with-everyone | none | 0 of 2000 |  | 1 |
| count-on-unsettled-returns | none | 0 of 2000 |  | 2 |
| cut-one-too-late | 3 | 26 of 56 | 1 2 3 5 6 | 7 |
| deposed-leader-keeps-its-work | 3 | 13 of 82 | 3 | 0 |
| drop-a-tag-entry | 1 | 20 of 67 | 1 3 5 6 | 5 |
| forget-a-cut | 1 | 14 of a sweep that hung | 1 2 3 4 6 8 | 0 |
| forget-refusals | 0 | 23 of 60 | 2 | 0 |
| forget-steps-too-soon | 9 | 18 of 158 | 2 | 2 |
| freezes-stay-short | none | 0 of 2000 |  | 1 |
| grant-keeps-trust | none | 0 of 2000 |  | 1 |
| keep-the-lowest-index | 0 | 41 of 41 | 1 3 5 6 7 | 4 |
| learner-never-stands | none | 0 of 2000 |  | 1 |
| members-take-a-reserved-index | 10 | 11 of 213 | 5 | 1 |
| never-send-again | 8 | 25 of 99 | 2 | 0 |
| notice-vouches-for-any-incarnation | 374 | 1 of 2000 | 1 2 3 5 6 | 2 |
| read-without-a-point | 0 | 39 of 39 | 1 5 | 0 |
| recovery-does-not-sync | 18 | 10 of 1039 | 8 | 0 |
| refuse-for-unsettled-takes | 214 | 7 of 2000 | 3 | 1 |
| remove-before-confirming | none | 0 of 2000 |  | 1 |
| remove-before-registering | none | 0 of 2000 |  | 1 |
| reply-before-the-barrier | 1 | 32 of 48 | 1 2 3 4 5 6 | 10 |
| roll-back-everything-after | 3 | 17 of 91 | 1 2 3 6 7 8 | 1 |
| scan-names-an-unsaved-child | none | 0 of 2000 |  | 1 |
| settle-out-of-order | 13 | 10 of 891 | 3 | 1 |
| takes-depend-on-strangers | 35 | 12 of 474 | 6 | 3 |
| trust-an-old-disk | 3 | 12 of 175 | 1 2 3 4 5 6 7 8 | 0 |
| trust-before-catching-up | none | 0 of 2000 |  | 1 |

All 33 are caught, 10 of them by scenarios alone. CI checks only that the patches still apply (`run --check`).
Six more came with mixed builds and long jumps of the clock. They are in [upgrades](upgrades.md), [retention](retention.md)
and [recovery-reports](recovery-reports.md).

The first round showed three gaps, since closed:

- Nothing noticed that recovery did not sync, because one such disk is within the budget. A sound disk must now come
  back with every flush that its node was told of.
- No seed stages a replaced leader that vouches for an empty replica. A scenario does.
- A stolen index showed only if a crash fell between two entries: 2 seeds in 2,000. It is now checked directly.

Two breaks make one turn of a node loop for ever, which virtual time cannot stop, and one of them filled the machine's
memory. So the script limits memory and time.
