# A decommissioned machine raises alarms until `finish-upgrade`

**Open.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

A machine was retired under the release. After the others were upgraded, its `node_up` was still 0.

## Cause

Nodes learn who is decommissioned only at version 23.

## Why it stays

It was not attempted. The alarm ends with the upgrade.

## Test

`tools/cases/run operator/retired_machine_alarms_in_upgrade`.
