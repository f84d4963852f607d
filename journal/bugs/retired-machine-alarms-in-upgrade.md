# A decommissioned machine raises alarms until `finish-upgrade`

**Mended.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

A machine was retired under the release. After the others were upgraded, its `node_up` was still 0.

## Cause

The coordinator's list reached a node's host only from runtime version 23 on, since the host saves it and acts on it.

## Fix

The list reaches the host in every version, and again when the version changes. Before 23 the host keeps it only in memory, for the metrics and the console.

## Test

`tools/cases/run operator/retired_machine_alarms_in_upgrade`.

## Cost

None.
