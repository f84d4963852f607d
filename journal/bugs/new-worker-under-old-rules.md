# A new worker gave up a hold that its node then undid by the old rules

**Mended.** Lost data.

## How it showed

[An independent test of upgrades](../finds/upgrades.md) found it. A run met an old rule about the order of signals, and slept through the upgrade. Then a nested join lost a race to a second hold of its room. The run succeeded and charged, with no room.

## Cause

The node and the worker each chose their rules for the whole run. The new worker drops a nested result, where the old one only named it, and relies on its node to spare a second try. The node's "no" was from before the upgrade.

## Fix

A node takes the new rules from the decision in which its worker takes them, in any of the three SDKs. That is a patch of its own, so the earlier part of the journal replays as it was.

Before `finish-upgrade` a node cannot do that, since the old build must replay the run. It then says so among the patches of `start`, and a Rust worker only names nested results.

Having the worker follow the node's answer in everything was the other option. It would have kept the old bugs in every long run, and taken the worker's other fixes away too.

## Test

`tools/cases/run rust/new_worker_under_old_rules rust/new_worker_before_finish_upgrade`.

## Cost

One more line in such a run's journal. A node of `6fd6bd7e` tells its workers nothing, so workers must still be upgraded after their nodes.
