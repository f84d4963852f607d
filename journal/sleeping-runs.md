# Sleeping runs leave memory

## The problem

A run that only slept took 6.6 KB on its leader, 170 B in its home's checkpoint metadata, and 95 B in that of each service that it had called. Each new leader replayed them all.
At 50,000 a shard refused every start, so a hundred thousand reminders stopped all bookings. And since a sleeper kept its memory, a shortage needed 400 lines of rules about who goes first, which
[still hung](bugs/race-in-a-shortage.md).

## How services forget a run that is not over

| option | verdict |
|---|---|
| Drop only the execution | It saves the 6.6 KB, but a million would still be 170 MB and 95 MB, encoded on the shards' threads at each checkpoint. |
| Keep the run's id, and give low watermarks a position for each run | A service must refuse a late copy of an old step and accept a new one. So it needs an entry for each sleeper. |
| **Let the low watermark pass the run, and reload it under a new id** | Services need no new rule. But the id is seen in more places than we expected. |

Those places all get the *original id*. It travels in `Kin`, which a chain had already as an option, so a checkout's messages have no byte more.

- Idempotency keys. A restored cluster would reload the run under another id than the lost one did, and repeat its calls under new keys.
- `State::step`, by which undos find their rows.
- Whether a child is the run's own or only joined, which decides whether a cancellation reaches it. A run's ids rise and its key is unique, so a range and the key settle that.
- Timelines, deadlocks, and the order of a listing.

The simulator's history renames reloaded runs by itself. So the checkers needed no change, and a step that ran under two ids counts twice.

## Where the run goes

Its row has the key of its future ending, which every start looks up anyway. So the checkout has no new lookup. A second row indexes its timer, and a third its place in listings. Without the third, a run
that woke between two pages was going to be missed. All have the id's slot, so a split moves them as rows. Leaving them behind, as runs in memory are, would have put a million ids in the new shard's metadata.

Evicting and reloading are log items and not actions, since they touch only what has settled. Each replica builds the row from its own state, so no journal is logged twice.

## Parents

A parent asked for its child's result every 32 s or so, which for a million is 30,000 reloads a second.

| option | verdict |
|---|---|
| Tell the parent once, and let it ask seldom | After a failover it wakes late. |
| The child does not end until its parents are awake | It would need their shards, and a kill could not end it. |
| **A subscription in the child's home's log, and a notification that is repeated until the parent has durably stopped waiting** | Three small messages. It also keeps the ending from expiring. |

A notification only makes the parent send its step again, so results take the old path. It replaced the rule for results that a full queue had dropped.

## Endings that a sleeper may ask for again

A child's ending was kept until the low watermark passed its parent, and eviction made that happen while the parent lived. So `spawn`, a sleep of eight days and `child` with the same id ran the child twice.
A reader found that by asking what else had taken "passed" for "ended". The sweeps keep endings for a week, and could not.

| option | verdict |
|---|---|
| Keep runs that have had children in memory | They would fill shards again. |
| A subscription for each past child | It takes memory and a repeated message for each sleeper. |
| The second request fails in doubt | Nothing runs twice, but a documented program stops working. |
| **Ask the parent's home when the ending is due to expire** | One round trip for each child, and again in each pass while the parent sleeps. |

The ending names the run that started it. Those that joined it or were refused its id are a stack of rows beside it, which costs a join one lookup and two small rows.
A split copies those rows to both sides, and the side without the ending never deletes them. A join that format 13 recorded has no such row, since its record lacks the joiner's key.
So such a run must stay in memory, and the difficulty was to know it: its journal looks like any other. A mark in the head would not do, since a log of format 13 can be applied to a new, empty head.
New runs now log one byte before their first child, and a journal with a child before that byte is an old one. That also keeps old parents that joined nothing, which costs no more than it did in the release.

## Deploys

A new leader used to replay every run, and so paused the misfits at once. A slow replay in the background would cost each failover, since linked code has no build id, and would miss a deploy of workers.
So a listing replays each evicted run in a throwaway execution. `list --state paused` says what it did, and no summary is stored. The log's warning now comes only when the run wakes.

## What could be deleted

The exempt run of a shortage now makes room by sleeping as well as by ending. So heirs, rivals, kinds and parents that wait with their children are gone, with the hang.

We had expected to delete the tiers of `child_room.rs` too. But a parent whose child has no room to start cannot be evicted: a late copy of its step, under the old id, could start a child that the new id had been refused or had recalled.
Such parents can fill a shard, so the tiers stay. So does putting off large results, since runs with steps under way still grow.

## What failed

| first try | how it showed | now |
|---|---|---|
| One queue of timers for the shard, which stops when woken runs hold half the room | 38 stuck runs of one workflow stopped every other's timers. | A queue for each workflow |
| The retention did not look at subscriptions | A directed test started a child twice. Sweeps keep endings for a week, and saw nothing. | It does, and there is a mutation. |
| The next run became exempt 10 s after the last | Behind three stuck runs, the rest went on at one in ten seconds. | A run that leaves is replaced at once. |
| A service asked every 2 to 4 s which results it might forget | 20 of 300 families had not ended in two minutes. | The home tells a service that is short with each try. |
| Timers went on until 100,000 notifications were outstanding | With 200,000 children due at once, half ended in 17 s and the rest took 50 s more. The leader grew from 582 to 903 MB. | They stop at 8,000 recent ones: 27 s and 56 s on disturbed cores, and no growth. |
| Every sleeper stayed for a second | At 14,000 starts a second the leader reached 506 MB, and a node keeps what it has freed. | A quarter of a second in a flood. Its gain was not measured alone. |

## Figures

[The manual](earlier-figures.md#sleeping-runs) has the command and the table. **The aim of 500 MB for a million is missed:** the leader had 599 MB on 32 cores, and 506 on eight.
On eight, its heap had 482 MB after the first fifth of the starts and 487 after the last. So that follows the rate of starts, and not the number asleep. We have not measured a million that were started slowly, or after a restart.

Before the queues of timers were parted by workflow, the three sweeps with signals, children and `continue_as` passed 2,000 seeds in each of their variants, with 190,000 reloads, of which 9,000 were on another shard than the run began on. Nine mutations are each caught by `features/eviction.rs`.

## What is left

- A reload reads the store on the shard's thread. With a cold disk, a burst of timers stalls that thread.
- Parents of children that all end at once wake at only 3,600 a second on a shard. We have not found out why.
- Nothing but the disk bounds evicted runs.
- A rollback that is reported after its run's eviction is not in its count. A run that has met a cut stays for 30 s to make that rare.
