# Reports gave a rack's name as the machine's

**Mended.** Broken promise.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

`status`, the metrics, the console and the incidents said `rack1`, which no command takes.

## Cause

They read `Layout::machines`, which holds failure domains.

## Fix

They read `Topology::places`.

## Test

`tools/cases/run operator/rack_is_called_machine`.

## Cost

With racks, the label `machine` of every node's series changes at the upgrade.
