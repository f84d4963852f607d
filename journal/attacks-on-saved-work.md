# Attacks on saved work

Someone who wrote none of the fixes for lost data tried to lose confirmed work with one slip of an operator, on top of any crashes.

## What succeeded

Each is mended. Most took the same thing from several machines at once, which the seeds never do: they spoil one disk at a time.

- [Three founders without their disks, beside machines that had served](bugs/founded-beside-survivors.md)
- [Each node's own folder moved away](bugs/own-folders-away.md), [the log's files deleted](bugs/log-files-deleted.md), and [the plan lost](bugs/plan-missing.md)
- [An override with nothing to start from](bugs/override-begins-empty.md)
- [A new machine that was not given the retention](bugs/retention-on-new-machine.md)

Twice "no node can tell" still left a refusal to try: [entries of unknown fate](bugs/override-former-members.md) in an override, and
[the date of the cluster file](bugs/second-founding.md).

## What was tried in vain

| attack | how much |
|---|---|
| Overrides at random during faults, with former members up | 3,000 seeds beyond CI's |
| The same during growth and splits, which no sweep has | 3,600 seeds |
| The disks, logs or tables of any set of 3 to 9 machines, after crashes and moves (`scenarios/slips.rs`, since the fixes) | 2,000 seeds |
| `settled-store` removed on every node | real processes |
| A backup or a restore onto a disk that fills | 3 and 22 sizes. Each failed cleanly or was whole, and `up` refused every unfinished restore. |
| Two loops of backups at once, under load and kills, with services on nodes of their own | 197 backups, of which 13 were restored. Each had all that was confirmed before it. |

Only read, with no finding: putting back the wrong item, or half of a pair; an old copy laid over a folder; restoring one machine again
after the cluster has served; `restore` aimed at a live folder; a stranger's word to retire; `decommission` of a live machine; a second
host for one machine.

The tests of [the identity file](bugs/unreadable-identity.md) and of [the limit on open files](bugs/too-few-files.md) fail when their fixes are taken out.

## A second attack, on the guards themselves

Someone else then tried to get past those fixes, and to have them halt a sound cluster. Three things succeeded, and are mended:
[lost data taken for new](bugs/lost-data-taken-for-new.md), [one machine's old file cutting the retention](bugs/retention-in-stale-file.md), and
[healed damage halting a new shard](bugs/healed-damage-halts-new-shard.md). These did not, on real processes:

| attack | how much |
|---|---|
| A first start on 3 to 6 machines killed up to four times (`up` alone, or all), with flushes of 0 to 150 ms, and then perhaps one node's data removed. After that three nodes in turn had theirs removed, emptied or made old, with more kills. | 123 clusters. Each became ready, and kept its row. |
| A first start from a cluster file, killed up to three times. Then one machine got a file whose day was past, and perhaps lost its folder. | 20 clusters |
| A restore from such a file, killed on every machine and run again. Then its first start was killed, and one machine perhaps lost its folder. | 20 clusters |

Kills leave the page cache, so real power cuts were only reasoned about. Only read, with no finding: the two refusals of an override, a lost plan,
the folders that are made again, and whether a first entry that never committed can keep the coordinator from being founded.

## A third attack

A third person, who had written none of the fixes, took the latest ones first, and **lost confirmed work in four ways**. Each took one slip, and is mended:

- [One machine's short retention, acted on before any peer had answered](bugs/retention-before-first-answer.md). It needed only a restart of all nodes.
- [The newest file of each log deleted](bugs/newest-log-files-deleted.md), on real processes. It had been taken for an old disk.
- [Two machines restored a second time](bugs/restored-again.md), while the third replica was behind.
- [A new shard's disks emptied, after its coordinator had died at its founding](bugs/serves-before-registered.md).

[An override whose caller died](bugs/failed-override-costs-votes.md) lost nothing, but stalled two sound replicas. These were in vain:

| attack | how much |
|---|---|
| Votes by a relay among four voters: any one dead, any link cut, uneven logs, late and repeated messages, restarts, and the move going on (`scenarios/four_voters.rs`) | 600 seeds |
| A pledge across two moves, in [the model](model-checks.md#rejoining) | 5 and 7 million states, of a narrowed search |
| Sparing a new shard its node's mark of damage, in [a model of its own](model-checks.md#founding), since the fix that this led to | any five disks emptied |

Only read, with no finding: a backup aimed at a folder that exists; one node's tables copied to another; the files of one shard's tables deleted; the oldest or a middle file of a log deleted.

## A fourth attack

A fourth person took those fixes, [the file `unused`](bugs/unused-cluster-halts.md) and [the note of growth](bugs/second-founding.md), and **lost confirmed work in one way**, in the simulator:
[a restored shard did not wait for the register](bugs/restored-shard-unregistered.md). It is mended, and that fix has been attacked only by its author. These were in vain:

| attack | how much |
|---|---|
| Crashes in the first moments of a new or restored cluster, and then up to three of a shard's disks emptied, restored again, or robbed of their logs or newest files | 6,000 seeds after that fix, and one disk never stalled a shard. Seven lost work, all by taking every node's log and its `ended-` file while sparing its mark: see the old disks below. |
| A copy of `data` made under load, put back or laid over the folder; an emptied folder; the last files of a log deleted. Half the time all nodes were killed too, some again as they started. | 60 rounds on real processes. Each healed unaided, and no copy that was put back whole was taken for damage. |
| Power cuts of all three nodes under load (ext4, `data=writeback`, shut down with no flush), some during the start after another | 67 rounds. Nothing was lost, or set aside. |
| One to three disks filled under load, and all nodes restarted while they were full | 34 rounds. The same. |
| A power cut just after a cluster's very first answer, at each ingress, and then all `data` or all log files deleted | 18 clusters. `unused` never came back, and none began again. |
| A growth with the cluster file in a read-only folder; one file for three machines; one founder's folder lost; a restore beside old notes | real processes. The first only warns, and the note is written at a later start. A new cluster from a grown one's file waits until the notes are deleted, and says so. |

The test of the note of growth fails when its fix is taken out. Two clusters with files in one folder overwrote each other's notes, which is mended. Under our systemd unit no note could be written, which is [mended too](bugs/note-of-growth-missing.md).

Only read, with no finding: the logged retention, and the trust that is kept after a failed override.

## Following the guides

The tutorial and the operator's procedures were followed word for word, on real processes, mostly with a cluster file and TLS: growing, draining, replacing a machine,
a new secret, an authority of one's own, overrides, both ways out of a divergence, putting back what was set aside, and restores of a grown cluster, twice over and past its `first_start_by`.
Nothing was lost but what an override was told to give up, and nobody was charged twice. Two procedures were incomplete, and the guides now have the rest:

- Giving a machine a new host under TLS stops its shards until the others have been restarted. Replacing it by a growth does not.
- A grown cluster does not begin again until its `MACHINE.grown` notes are removed too.

## A fifth attack

A fifth person took the last of those fixes, and found no way to lose work that any disk still held. Four things did succeed, and are mended:

- [A folder with only its plain files left](bugs/only-the-plan-left.md) began an empty cluster.
- [An error from the file system at a node's start](bugs/failed-look.md) had it set its sound data aside.
- [The note of growth](bugs/note-of-growth-missing.md) could be lost, or never be written.
- [An early override in a restored cluster](bugs/override-before-first-coordinator.md) halted its coordinator.

These were otherwise in vain:

| attack | how much |
|---|---|
| New, restored and twice restored clusters, with crashes, cuts, splits, and overrides in a row while the coordinator was down. Then any of a shard's disks emptied, restored again, or robbed of logs or tables (`scenarios/young_shards.rs`) | 3,000 seeds |
| One of 31 sets of files, on one, two or all machines, removed, moved away and back, cut to nothing, zeroed or overlaid with old copies. The nodes were running, stopped or killed, under load. | 420 clusters of real processes. Three lost work, all by old copies of two or three logs: see below. |
| The same after a growth or in the middle of one, with the old cluster file or the new | 170 clusters |
| The same on one host, also with services on nodes of their own, and after a new beginning while `unused`; or `up` killed on a full disk | 60 clusters |
| Errors at random from every kind of call on files, syncs among them, on all nodes at once, with kills | 130 clusters |
| Another application's `node` run on one, two or three of the folders, with checkouts in flight | 6 clusters |

## A sixth attack

A sixth person took the last changes to voting and to first starts. With one slip on top of any crashes, nothing confirmed was lost. Two things did succeed:

- Five bad disks, an override of the coordinator and a crash just after it had a new shard answer without its rows. [The fix that allowed that](bugs/unfounded-shard-halts.md) is undone.
- [One slow link and a restart stopped a shard](bugs/winner-gives-up-on-a-slow-link.md). That was older, and is mended.

| in vain | how much |
|---|---|
| A voter restarts while its removal has not committed, also in the coordinator. Crashes follow, half of them just as a vote is won back, with cuts, delays and one old or empty disk. | 2,400 seeds kept every promise. In the first 1,400, lasting bad links stopped the shard in 35, and in 105 without [that fix](bugs/four-voters-in-a-line.md). Since the fix for slow links, 11 are left, each with at least three bad links of the six. Those were not traced then, and [a cause was found later](bugs/winner-gives-up-in-a-move.md). |
| A shard that has just been split off has two damaged logs and a third replica with no entry, and the coordinator has one old or empty disk | 43 seeds, and each halted |
| `scenarios/young_shards.rs` | 3,000 seeds again. [The five that halt](test-changes.md#the-sweep-of-young-shards) are right to. |
| Real clusters, some with services on nodes of their own: `up` killed five times in a first start; machines started in any order, up to 70 s apart, while a client sends work; nodes emptied or put back in turn at once after readiness, also on 80 machines, and after a restore | about 50 clusters |
| A restore into a folder in which a killed `up` had left only `unused`, and then all its data away | The coordinator began again, but no shard did, and the work came back with the data. |

## What still loses work

- Two or three *old* disks of one shard, within one incarnation, as the guarantees say. Cutting the newest files of their logs short makes such disks, and so does putting old copies of `flush-log/` back, or deleting those files together with `ended-`.
- Founders without their whole folders, in the cluster file's first week, if no machine with data can be reached and no note of growth is left.
- In principle, all `data` gone after a power cut that came before the removal of `unused` was synced.

Not tried: a change of host under TLS and load, and shards of gigabytes.
