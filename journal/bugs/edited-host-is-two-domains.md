# A cluster file that is edited by hand can put two replicas of a shard on one host

**Partly mended.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

A host was mistyped before `init`. All five shards had a majority on one host, so its disk alone could hold a confirmed change.

## Cause

Only `init-cluster` refused what `shared_hosts::conflict` finds. `up` warned.

## Fix

Each step that puts a machine on a host refuses it: `init`, `grow`, and `up` on a machine whose `host` has changed.
`up` cannot refuse every shared host, since a cluster that has one must still start, and an emptied machine must be able to rejoin it.

An emptied machine took its former host from a peer's layout, which follows that peer's file. So it only warned if the peer already had the edited file (K184). The peer now also says where each node last ran.

## What is left

`up` only warns if the coordinator cannot say whether the other machine is drained. To refuse there was rejected: the move may be a sound one to a drained machine's host, and the coordinator may be waiting for the very machine that asks.
An emptied machine is also only warned if its peers have the edited file, and either run the last release or the new host is a name.
To judge names by their addresses too [kept a machine out of a cluster that had always shared one](../finds/cluster-fixes-last.md), once that name had another address.

## Test

`tools/cases/run operator/edited_host_is_two_domains operator/grown_host_is_two_domains operator/emptied_machine_takes_a_shared_host operator/emptied_machine_keeps_a_shared_name`, and `a_shared_host_counts_only_against_its_own_nodes…`.
`operator/shared_host_without_coordinator` and `operator/emptied_machine_takes_a_shared_name` are expected to fail.

## Cost

A trial with several domains on one host needs loopback addresses.
