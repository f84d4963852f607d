# Three founders without their disks founded their shards anew, beside machines that had served

**Mended.** Lost data.

## How it showed

On six machines, the first three came up without their folders, as when a mount is missing in one rack. The other three were up and in
reach, with their data. The coordinator and every shard of the first three began again empty. All 20 confirmed checkouts were
unknown, and `status` exited with 0.

## Cause

Before a founding the commit probe asks every node, but a node told only of its own replica of the coordinator, or of a change of that
shard's members. A coordinator that had never moved left no such trace. The new one knew of no shard, and so let each be founded.

## Fix

A node also says whether it has ever had a coordinator: one has answered it in this boot, or its disk has a shard that has had a leader.
The coordinator is then not founded. `status` shows it as `HALTED`, and the shards that were lost with it wait for it.

**The argument.** Either sign follows a commit of the coordinator's, since it serves only after one, and no shard is founded or restarted from
a backup without its word. So with one bad disk some voter has a log, and the answer changes nothing: it is below every real entry. It only
takes a founding away, and the models start after that.

## Test

`scenarios/second_lives.rs`: `founders_without_their_disks_found_nothing_beside_machines_that_have_served`. `scenarios/slips.rs` takes
any disks at random. If the only disks left have never had a replica, and their nodes have restarted too, it is [a second founding](second-founding.md).

## Cost

To begin a cluster again, every machine must be emptied before any is started. An operator who overrides such a coordinator
[even in doubt](override-begins-empty.md) gives up the shards that were lost with it: they begin again empty.
