# Growing while serving

The aim: add machines and shards, drain and restart under load, with nothing lost or rolled back, and at no cost to a
cluster that never grows. [docs/operating/growing.md](../docs/operating/growing.md) describes the result. The alternatives below were
weighed on paper; only the chosen ones were built and measured.

## Decisions

**Linear hashing, not a table of slots.** A table could move any slot anywhere, but it would have to be stored, spread and
shown to clients. With linear hashing the owner follows from the key and two counts, a shard's ownership is one small
number in its standing, and the check on each step is a mask and a comparison. The price: shards split in order, not by
heat, and are even only at each doubling.

**Rows carry a label.** A row's key says nothing about the key that its step was sent to: seat-hold is sharded by flight,
and its records are keyed by checkout. Putting the slot in the key would have changed what handlers see. So it is the
value's last byte.

**The freeze is not logged.** The first sketch logged a freeze in the parent and an activation in the child, and then a
release. But the child serves nothing before the parent's release is durable, so that one item can decide alone, and a
new leader of the parent needs to remember nothing. That saves a flush of stall. The price is a fresh copy after a failover.

**Drain the moving slots; do not move undecided work.** Moving it would put one shard's points into another's verdicts.
Waiting takes about a flush.

**A new layout rides on the links.** The first sketch had nodes drop what they did not understand, with the coordinator
waiting until all knew. That leaves a hole: a follower with an old layout stores tags that name a new shard, and fails
when it comes to lead. A link is ordered, so sending the layout first closes it, and a node that was away needs no special case.

**Running workflows stay behind.** Waiting for them would never end for one that sleeps a week, and moving one would
change its identity. The child keeps a list of their ids. It is never trimmed; it is as long as the runs live at the split.

**On shared nodes, a leader's place decides its followers.** The first growth moved each seat by itself to the emptiest
machine. That evened the counts and scattered the followers, so a grown cluster lost the batching that copysets are for,
and a machine added to an old domain got no node at all. Planning afresh would have moved nearly every replica. Now the
layout keeps its nodes in a line, each three a copyset. Leaders stay where they are unless the counts must be evened, and a gap
in the line is filled by a new node or by the last. A cluster that grew by one machine at a time has the copysets of one
that began at that size. The price: while the last copyset is a ring of four or five, some followers move twice.

**Nodes of a service's own stay possible.** They are the only way to keep one service's crash or stall from the others,
and the only way to test on real processes that one shard's death rolls back nothing else. The price is a second placement.

## Figures

One host of 32 cores, shared, at a load average of 34 to 46; folders on tmpfs, 8 ms flush, 2,000 checkouts a second, one
run each. So the tails say how bad it gets on a busy host, not how good it can be. Every answer was checked.

| during the run | took | refused or unanswered | rewound | to the gateway: p50 | p99 | max, ms |
|---|---|---|---|---|---|---|
| nothing | | 0 | 0 | 9.9 | 21.7 | 40 |
| all 12 shards split, after 40,000 checkouts | 1.5 s | 0 | 0 | 10.0 | 26.5 | 56 |
| a fourth machine added | 6.0 s | 0 | 0 | 10.5 | 25.6 | 129 |
| a machine drained | 1.5 s | 0 | 0 | 10.2 | 29.0 | 92 |
| and undrained | 6.3 s | 0 | 0 | 10.5 | 34.4 | 82 |
| rolling restart, first version (4 machines) | 1.5 s | 278 | 0 | 13.2 | 66.4 | a miss |
| rolling restart (3 machines) | 1.2 s | 0 | 0 | 10.3 | 46.1 | 83 |

From freeze to serving took 18 ms for the workflow shards, 24 to 32 ms for the other services' shards, and 45 ms for payment, which
waits for the gateway. A copy of about 23,000 rows took 0.3 s. Five of the six seconds for a new machine are the
coordinator making sure that its nodes stay up.

Of the 278, 274 got no answer from an ingress that was away, and the load generator tried no other. It now does, as a
client would, so that gain is the generator's. The other four were 503s. The likely cause was a node that served HTTP
before it had booted; requests now wait for the boot, and two later runs had none.

## What the simulator found

- A workflow's end could settle in the sweep just before the last batch while its run was still listed. Its id was then
  both copied and left behind, and the parent purged the only copy that counted: an acknowledged workflow vanished, in 5 of
  the first 100 seeds.
- A handover straight after a ballot started another ballot, on reports left over from the first, for ever.
- A node that was stopping and a replica that was being removed handed leadership back and forth.

After those, 12,000 seeds of generated applications passed, with 62,633 splits: 7,560 started over, 7,703 freezes were given
up, and 763 releases were lost and made again. So did 6,000 seeds with children, signals and timers, and 1,500 of Skylark.

Six faults were planted to see whether the default seeds notice. Five were caught: leaving out the memories, the floors,
the endings that stay behind, the wait for outside calls, and the purge before a new attempt. The sixth was not: letting a
scan name a child before the release is durable. That needs a scan of several pages across a lost release, which
`scenarios/splits.rs` now stages.

Freezes first stopped growing at 5 s, so a split never ended behind slower calls. Doubling without end would stop the keys
for ever longer behind an outside that is down. Leaving open calls to the child's `resolve` would close some, and a split
must fail nobody. So a freeze grows past 5 s only to twice the slowest call that did end.

## The speed of a split

A batch had one turn's reading, 64 KiB of which half moves, and took a flush. Now the parent reads the next batch over many turns while the child saves the last.
Batches double while they are saved promptly, and a node's splits and rebuilds divide the largest size among them. A child that starts over purges in every turn, where it did so once a tick.

| `ci` build, 8 ms flush, rows of 2 KB, one run each | the shard | `grow` took | moved |
|---|---|---|---|
| before, on a busy machine | 300 MB | 45.6 s | 3.3 MB/s |
| after, on eight quiet cores | 600 MB | 4.1 s | 73 MB/s |

What the larger batches cost other requests in latency was not measured.

A new leader of the parent still starts over, since only the old one knew which rows had changed after they were sent. Followers could note those keys too. But the old
leader may have sent rows from entries that were then lost, such as a run's eviction, and no follower has seen those. So each batch would first have to be durable in the parent. Not built.

Two designs for going on were weighed, on paper only:

- **Compare digests,** as rsync does. It relies on nothing that the old leader knew. But the new one reads all that was copied again, which for small rows is most of the cost.
- **A bookmark in the parent's log.** The parent logs each round of changed keys, with the key up to which the child has saved the walk. Every replica notes in memory the keys that
  have changed since that round. A new leader sends those, and walks on from the bookmark; one that lacks them starts over. The child keeps its rows, and forgets its delegated ids.
  An override must void the bookmark. Waiting for the parent's log adds a flush to the freeze, and needs several batches under way to keep the speed. This is the better of the two.
