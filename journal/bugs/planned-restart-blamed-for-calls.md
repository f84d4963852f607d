# A rolling restart was said to have put outside calls at risk

**Mended.** Broken promise.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

An incident of a planned stop named shards in `calls_at_risk`.

## Cause

Only the stopped nodes' own handovers were excused. Other nodes hand shards back meanwhile.

## Fix

While every absence is a planned stop, a change of leader that lost no work and was no outage counts as a handover, as it does outside any incident.

## Test

`a_handover_during_another_machines_planned_stop_puts_no_call_at_risk`, a unit test. It replaces the script that found the bug, whose verdict depended on timing.

## Cost

The coordinator does not record why a leader changed. One that is deposed during a planned stop, stays up, loses no work and is replaced within 2 s is taken for a handover too.
