# A cluster file that is edited by hand can put two replicas of a shard on one host

**Open.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

A host was mistyped before `init`. All five shards had a majority on one host, so its disk alone could hold a confirmed change.

## Cause

Only `init-cluster` refuses what `shared_hosts::conflict` finds. `up` warns.

## Why it stays

It was not attempted. `init` and `grow` could refuse, though a cluster that exists must still start.

## Test

`tools/cases/run operator/edited_host_is_two_domains`.
