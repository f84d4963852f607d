# Commands exited with 0 though their output was lost, or their folder not yet durable

**Mended.** Wrong answer.

## How it showed

By reading every operator's command for an exit with 0 that is not the truth. [`restart`](restart-skips-node.md) and
[`grow`](grow-stale-file.md) have pages of their own. Two more came of it. `workflows list > file` on a full disk succeeded, with a
part of the list. And `backup` and `restore` synced their folder, but not its entry in the folder above, so on a file system that does not
order such changes a loss of power could take all of it.

The others hold. `drain`, `undrain`, `decommission` and `rebalance` watch the cluster until it is as asked, and `workflows cancel`,
`resume` and `kill` wait until the order is durable.

## Cause

Every error of writing was taken for a reader that had seen enough.

## Fix

Only a broken pipe is. `backup` and `restore` sync each folder above theirs.

## Test

`processes/mistakes.rs`: `a_command_whose_output_cannot_be_written_does_not_succeed`. No test cuts the power under a backup.

## Cost

None.
