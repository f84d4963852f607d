# Backup and restore

**Problem.** Each shard's checkpoint is of another moment. Put together, one shows a step as done that another has
never had, and no retry mends that. And the gateway removes no duplicates, so a restored cluster would charge again.

## The cut

| option | verdict |
|---|---|
| Markers on every message, as in Chandy and Lamport | No pause, but a field and a test on every message, and links here lose and reorder. Not built |
| Capture first, then stay silent until all have | A leader sends from many places: the barrier, alarms, outside answers. Not built |
| Hold, then checkpoint | A shard has one checkpoint at a time, so all would hold for the slowest one under way. Not built |
| **Hold, then copy the head and the unsaved rows beside a store view** | Chosen. It needs only that nothing comes *in*, and a leader already queues work when its log lags |

The ordinary path pays one comparison in `takes_work`, and one byte in a start and in a trail.

Floors bypass the leader's queue, and must be dropped during a hold. Otherwise a service forgets a run that is still
live in its home's capture, and after the restore that run waits for ever. The random simulation does not find this;
a staged story does.

## Doubt

A first idea was "every run of an incarnation before the restore". That misses children started afterwards, and
wrongly takes in the runs of a shard split off later, whose terms begin at one. So doubt is a flag in the run's start,
which its chains carry.

Ids that began after the backup can only come from outside. A table of them would cost every start a second lookup,
and need its own splitting and expiry. So each is a bare stamp under the key where its ending would be. Failing such
an id outright was simpler, but would tell a traveler who has paid that they have not.

Since [the lists were made strict](restore-lists.md), a run in the backup is in doubt only for its listed calls and the chains that it had under way.

## Figures

Skylark, two shards a service, 10,000 checkouts a second for 20 s, 8 ms flush, on tmpfs. Other work loaded the 32-core
machine (load average 19 to 73), so the latencies are rough.

| parts sent as | backup | took | worst p99 to the gateway in a tenth of a second, at its start | just before |
|---|---|---|---|---|
| hexadecimal in JSON | 77 MB | 6.2 s | 90 ms | 22 ms |
| bytes (kept) | 64 MB | 4.7 s | 69 ms | 22 ms |

The second run had as bad a p99 at other times, with no backup. In both, no checkout was refused or rewound and the
books balanced. Restoring the first, with 217,774 listed ids, took 2.7 s; the new cluster then made 88 resolves and no
charge. Parts are fetched one at a time, which is the thing to change if a backup is too slow.

## What the tests catch

1,500 seeds of Skylark's simulated restore passed, half with splits begun; 100 run in `cargo test`. Then, one at a time:

| break | caught by |
|---|---|
| no hold | the random simulation: a confirmed checkout with no fraud record |
| floors taken during a hold | the staged story: the run never ends |
| live runs not put in doubt | the random simulation: charged twice |
| listed ids not followed through splits | the random simulation: charged twice |
| children do not inherit doubt | the staged story |
| the capture's cut leaves out the open entry | at first nothing; now a staged story with a busy disk, which then spins for ever |
