# The new Rust SDK paused a run that had been cancelled in a join with a signal

**Mended.** Hang.

## How it showed

[An independent test of upgrades](../finds/upgrades.md) found it. The run was winding up when its workers were upgraded. It paused with "its journal has the end of wait 1, but its code now keeps that wait".

## Cause

The old SDK's join dropped a wait for a signal even if that had failed. The new one does not, and the node demanded every journaled `drop` of a replay.

## Fix

The node does not demand that `drop`, which undid nothing and gave nothing back.

## Test

`tools/cases/run rust/upgrade_pauses_cancelled_join`, and `a_replay_may_keep_a_dropped_wait_only_if_it_was_for_a_signal_and_has_failed`.

## Cost

None.
