# A folder from an earlier life of the same plan replaced two sound replicas

**Mended.** Lost data.

## How it showed

A cluster was emptied and begun again. Later one node got its folder from before, and all restarted. That folder had the longest log,
so Ada's 61st visit was answered as her first, with every shard `ok`.

## Cause

Every shard was founded in term 1, so the entries of both lives had the same ids.

## Fix

The first term is drawn at random from 2^35, and so is the founding's identity, in every entry and checkpoint. Two lives that have used
a hundred terms each share one with a chance of under one in a million, and begin with the same at one in 30 billion. The stranger's commits are
then not in the others' logs, nor theirs in its. So [nobody stands](two-bad-disks.md), `status` names the one that differs from
the rest, and nothing is overwritten. The shard goes on by itself once that node has the right folder, or an empty one.

Letting the two outvote the third was rejected. The same three disks result when the *second* life is the mistake, and the stranger has
the only copy of all that was confirmed.

Terms no longer say which life came first. So gossip of a shard that still has its first members never replaces that of one whose
members have changed, and a leader that has never seen a change gives way on hearing of one. Only founders can found a shard, so that
keeps a second life from taking over from a first that has left them. Within one life the rule changes nothing.

The models need no change: they depend only on the order of terms, and start after the founding.

## Test

`scenarios/second_lives.rs`, and `checks/stories/stories/disks.py`.

## Cost

An incarnation takes five bytes in messages and logs where it took one, in each point and run id. The effect on throughput was not measured.
On a link of 20 kB/s the longer acknowledgements held up the pings, and a busy machine was taken for a slow one (`restraint.rs`, in Skylark's
simulation). Acknowledgements now have a short form, of 12 bytes where they had 15 before.
One such folder stops its shards until an operator takes it away.
