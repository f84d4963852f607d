# A new shard whose coordinator died at its founding could be founded again, without its confirmed work

**Mended.** Lost data.

## How it showed

A model of [the marks of damage](healed-damage-halts-new-shard.md) lost work, and the simulator then did so in three ways. The coordinator died just after it had let a shard be
founded, and the shard served without it. Then the power failed, and two or three of that shard's disks came back empty. It started again and was `ok`. A shard that
had been split off was told by its parent to serve, with none of the rows that the parent had given away.

## Cause

Empty disks count as bad only in a shard that the register knows to have had a leader, and nothing waited for the register to know. Marks of damage covered part
of that gap. But a mark goes with its folder, is not laid on a shard that a node learns of after its start, and is spared a replica whose thread was slow to write.

## Fix

A shard's first leader serves only once the register has saved its incarnation. Until then the log gets no entry but each leader's first, and then it gets an empty one.
So any other entry tells a later leader that the shard is registered, and failovers need no coordinator, as before.

**The argument.** Work is confirmed only in a registered shard, and every recovery election reads the register first. There, a replica with no term counts as bad, and an empty log cannot
stand. So no mark is needed for a disk that holds nothing of a shard, and sparing such a disk is safe whenever it is done. The incarnation is still made known only once its first entry has
committed, so no crash halts a sound shard. No rule of voting changes.

`crates/models/src/founding.rs` empties five disks at any moments, with and without marks. It holds in 122,858 states. Without the wait it loses work, even if no mark is ever lost.

At first a restored shard did not wait, which was [a bug of its own](restored-shard-unregistered.md).

## Test

`scenarios/founding.rs`, and `founding` in `crates/models`.

## Cost

A new shard serves one flush and a round trip later. If the coordinator dies in that moment, the shard waits for it.
