# An override in a restored cluster that had not started yet kept its coordinator from ever being founded

**Mended.** Hang.

## How it showed

In the simulator, one machine of a restored cluster was late, so no coordinator had been founded. The operator overrode a shard, as `override --all` does even though it
refuses the coordinator. The shard did not serve. Once its nodes had restarted, the coordinator was `HALTED`, with every machine up and every disk sound. Only `--even-in-doubt` ended that.

## Cause

A node takes any entry on its disk for [proof that there has been a coordinator](founded-beside-survivors.md), since no shard gets a leader without one's word.
An override needs no such word for a shard that has a log, and a restored shard has one.

## Fix

With no coordinator serving, an override refuses a shard whose best log is as its restore left it, and of which no leader is known.

**The argument.** It only takes an override away, and one that was of no use: such a shard [waits for the register](restored-shard-unregistered.md) before it serves.
So does one whose last two leaps in terms pass for a restore. An override of the coordinator, and then of the shard, still starts a cluster without one of its machines.

## Test

`scenarios/founding.rs`: `an_override_before_a_restored_cluster_has_a_coordinator_…`, and the one after it. `scenarios/young_shards.rs` found it.

## Cost

None.
