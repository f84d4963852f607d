# A decommissioned machine raised alarms for ever

**Mended.** Broken promise.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

`TidewaterNodeDown` and the console's "No answer from" never cleared.

## Cause

The metrics and the overview listed every node of the layout.

## Fix

Both leave out a node that is decommissioned and does not answer. `up` gives the console's address on its own machine.

## Test

`tools/cases/run operator/retired_machine_alarms_for_ever`.

## Cost

Nodes learn who is decommissioned only at version 23, so [the alarm lasts](retired-machine-alarms-in-upgrade.md) until `finish-upgrade`.
