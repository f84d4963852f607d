# Stopping every machine closed calls, with five replicas

**Mended.** Broken promise.

## How it showed

In an [independent test under load](../finds/storms.md), 7 to 10 of 130 checkouts failed as unresolved if the leader's machine was the last to start again.

## Cause

A leader's [withdrawal of its calls](stop-all-closes-calls.md) reached only its own disk, and five restart without any one.

## Fix

A follower of five that is told to stop asks its leader first. The leader counts it as gone, withdraws its calls if that leaves no quorum, and answers with the entry that the follower must save.
A leader that stops waits until one follower has that entry. Neither waits for a peer that is gone or silent.

## Test

`replication/stop-of-five-closes-calls` and `replication/stop-of-five-closes-calls-far`.

## Cost

Two new messages, from runtime version 23 on. A stop takes a round trip and a flush longer.
