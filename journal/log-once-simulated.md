# Logging a chain once: what the simulator found

**Problem.** [The model](log-once.md) has one row and one seat for each shard. The protocol also has pools, absent rows, children, signals, kills, splits, checkpoints and restores, and a step may depend on any of them without saying so.
A record that is rescued without such a dependency would lose charged work, or oversell.

**Result.** No seed has found a loss or a wrong answer of the rescue. The sweeps found one wrong count in a report, and two bugs that have nothing to do with the setting.

## What the checkers now take to be true

They still read neither tags nor fates. With no stamp in a history, each judges as it did before.

| question | answer | from |
|---|---|---|
| Is an action durable? | Its own entry committed, or one with a rescued copy. | the replicas' commits |
| When was it saved? | When its entry, a line that carries it, or a copy first was on a quorum of disks. | the disks |
| Did a leader hold it? | Its own entry was in that leader's log, or a copy was, even one that is lost later. | the closes |
| May it be discarded? | It used lost work, or *inherited* from a rescued record that no line in between had carried. | its true lineage |
| May it be stamped? | Every action whose write it used was on a quorum of disks, and did commit. | its true lineage, and the disks |
| Is the cluster at rest? | No carrier holds a record any more. | `status` |

The fifth is the check against hidden dependencies. It fails at the stamp, so it needs no crash at the right moment. It does not cover what an escrow answer rests on, which the replay of the survivors does.

**Rollback is a little less than exact.** A rescue keeps a record's own chain. A stranger who read its write depends on its whole entry, and is rolled back although the write lasts. An eager cluster would have lost both.
That was 310 discarded actions beside 5,245 rescues. The alternative, exact points in inherited tags, makes a hot row's tag as long as its unsaved history.

## Faults

Random faults seldom meet a record in the few flushes for which only a carrier has it. So [ambushes](../crates/simulator/src/run/carrying.rs) begin at a stamp: the shard's disks stall and it loses power, its leader is cut off and goes on stamping,
its chains are held up until about the fence, or it hands over. Then the carrier dies or loses work, or a node dies in the turn of a fence or a close, or the rescue itself is lost. In a quarter of the seeds, nodes restart with the setting on or off at random.

`TIDEWATER_LOG_ONCE=always` turns the setting on for any sweep or scripted simulation. Without it, one seed in seven of every sweep runs a second time with the setting, so the eager seeds are as they were.

## What was run

On builds from before the exceptions to a cut became ranges:

| sweep, with the setting on | seeds | failed |
|---|--:|--:|
| `LoggedOnce<Generated>`, a tenth of them again with workers | 1,500 | 0 |
| each other sweep of `--test seeds`: mixed builds, short turns, moves, overrides, lasting faults, five replicas | 200 each, beside their usual ones | 2, in the table below |
| the sweeps of features, of splits, and of Skylark with its restores | their usual ones | 1, likewise |

The first had 117,659 stamps and 5,245 rescues. Of those, 138 came after a call had left, 2,889 after a reply, and 2,846 from a carrier that had lost its own leader meanwhile. Another 626 were lost with their close.
On real processes, `skylark chaos kill-carrier` passed four runs of four, with about 3,000 checkouts each. The three whose logs were read rescued 8 to 13 records.

On later builds, seeds 1,500 to 3,000 of the first sweep passed, and so did 300 more of each sweep of overrides, and the sweeps of questions and streams.

**Seeds 0 to 20,000 of the first sweep all passed on `c59b21e2`, and again on `24ea1945`,** the last change to the product in 0.2.0. They take 22 minutes on five cores:

    TIDEWATER_SEEDS=0..20000 cargo test --profile ci --workspace --all-features --test seeds -- chains_that_are_logged_once

The scripted simulations of the eager protocol were run once with the setting too, and 14 of 424 failed. Those that were read had a premise that no longer holds, such as that a leader which cannot commit finishes no step, or how many entries ten steps take.

## What it found

| | |
|---|---|
| A recovery's report counted one lost action when all had been rescued, since "any orphan shows that one was lost". | Mended in the coordinator. |
| [A sound replica came back as damaged](bugs/trim-under-an-unsaved-replacement.md), after a cut-off leader's entries were replaced. | Mended. The ambushes make such leaders common. |
| [A copy that commits needed was slow](bugs/copy-yields-to-a-restarted-voter.md), beside a restarted voter. | Mended. |
| A shard in mid-move that no override can restart also stops the shards that lease it. | That is [the price](../docs/internals/log-once.md#the-price). The sweep of overrides now allows just that wait. |

Wrong guesses:

- The first check of a stamp asked that the writer's commit had been traced. A leader traces a commit only once its own flush has ended, and knows of its followers' quorum before that. The check now asks the disks.
- A parent that awaited a sleeping child stayed in memory with the setting on. It had heard of the child's leader just before its eviction and not just after, and a run that has met a cut stays longer. That can happen without the setting too.
- `kill-carrier` first counted the log's lines about rescues. A close that rescues nothing logs one too.

## Deliberate bugs

Each rule has at least one, named `once-RULE-…`, and each of the 22 is caught by [a scripted simulation](../crates/simulator/tests/scenarios/logged_once/mod.rs). The random simulation alone, with no assertion but its checkers, catches 20 within its first 32 seeds.
In 300 seeds it misses the answer to an earlier fence, and the restore that forgets its exceptions.

## Not covered

- The random simulation makes no backups. Skylark's restores do, after a power cut of one shard.
- An override that gives up a carrier's work is only scripted, since the checkers allow no loss.
- Steps in workers are never stamped, so seeds with workers test only that they mix with stamped ones.
