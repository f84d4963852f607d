# A shard restarted without confirmed work, although its two bad disks could be seen

**Mended.** Lost data.

## How it showed

Two replicas came back empty while the third was a moment behind. Or two came back with disks from before an incarnation that the
coordinator had registered. The shard restarted, answered without the row, and was `ok`.

## Cause

A recovery election takes it on faith that at most one disk is bad, and did not look at the evidence against that.

## Fix

The replica with the best log does not stand, and says why in the log and in `status`, if:

1. some replica reports a commit that its log lacks;
2. its log ends before an incarnation, a change of members or (for the coordinator) a commit that is known elsewhere;
3. a majority of its voters know their disks to be bad. A replica knows so if it started with nothing, until it is trusted or takes
   part in the founding. It also knows if it has [found damage](damaged-log-cut-silently.md).

An override waives the last two.

**The argument.** The rules only take elections away, so the model's searches still cover all that can happen. They take none away
with one bad disk: the best log of all the voters then holds every commit, which is what the model shows; an incarnation or a change is
made known only once it has committed; and a voter has saved a term, so a blank one has lost its disk. A shard of which the register
knows no leader is exempt from the third, so that one restored disk of three is enough, as before.

**What is left.** Two *old* disks within one incarnation look like a shard that did less. Only the third can tell, by the first rule.

## Test

`scenarios/known_losses.rs`. The random seeds, which give one bad disk at a time, show that no shard halts without cause.

## Cost

Availability: with two empty disks a shard waits for an override even if the third holds everything. Reports are a few bytes longer.
