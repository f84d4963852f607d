# After a power cut the coordinator waited for an operator if two machines were silent

**Mended** for new clusters of five machines or more. Broken promise.

## How it showed

Two of six machines had died, and the cluster had healed. After a loss of power every replica was back with a sound disk, and no shard
had a leader until the coordinator was overridden.

## Cause

The coordinator has no register. It may have moved to any nodes, and its former members may have any disks, so before it restarts it
must hear from someone who would know of a move.

## Why three replicas must wait

Let A, B and C be up, and D and E silent. In one run the coordinator has been on A, B and C throughout. In another it moved to A, D and E,
which confirmed x, and A has come back on a disk from before the move, while B and C have the disks that they had when they were cut off. That is one bad disk.
Every other node was down or cut off meanwhile. All that are up see the same in both runs, so to restart in the first is to lose x in the second.

That holds as long as the coordinator may move to D and E without the others' leave. It could be made rarer, by letting it live only on
five named machines, or by writing down for good that it may not use a node. The second exists: `decommission`. Doing that unasked for
any machine that stays away would bar one that is only being repaired, and a way to lift the bar could be undone by an old disk.

## Fix

The coordinator gets [five replicas](../five-replicas.md#the-coordinators-probe). Four of them know of each move, so two silent machines and one bad disk cannot hide it.

## What is left

A limit, which the guarantees state: three silent machines, or two for a coordinator of three, unless they are [one zone](../zones.md#the-coordinators-restart). Decommission machines that are gone for good, and this never happens. Otherwise `status` and the log name the silent, and
`override --all` ends the wait. It loses nothing if the coordinator's replicas are sound, and [is refused](override-former-members.md) if a better log is up.

## Test

`tools/stories/run healed_from_two_deaths` passes, and `coordinator_of_three` is expected to fail. `scenarios/commit_probe.rs` and `scenarios/five_replicas.rs` have the waits, the override and the decommissioning.
