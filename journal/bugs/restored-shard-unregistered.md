# A restored shard whose coordinator died at its first election could go back to its backup

**Mended.** Lost data.

## How it showed

In the simulator, the coordinator died just after it had let a restored shard elect its first leader, and the shard confirmed eight rows. Then the power failed, and
its three machines were restored again, or lost their logs, or two came back empty beside one that was behind. It started again with none of the rows.

## Cause

[A new shard waits for the register](serves-before-registered.md), and takes any entry but a leader's first for proof that it has waited. A restored log has many such
entries, but they are the old cluster's. The new register knew of no leader, so it could not show that the logs ended early, or that empty disks were bad ones.

## Fix

Only the entries since the last restore count. That restore is told in the log as it is in a head: by a term that has leapt, and has one entry.

**The argument** is that of a new shard, with the restored state in place of the empty one, and so is the model. A mistake about where the restore is can only make a leader ask the register again.

## Test

`scenarios/founding.rs`: `nor_does_a_restored_shard_go_back_to_its_backup`.

## Cost

A restored shard first serves one flush and a round trip later. If the coordinator dies in that moment, the shard waits for it. So may a restored shard whose override
follows one that failed, since two leaps can pass for a restore.
