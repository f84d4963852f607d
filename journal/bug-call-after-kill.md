# A killed run's card was charged ten minutes after the kill

**Partly mended.** Broken promise.

## How it showed

A run was stuck behind a stopped shard, and an operator killed it. When the shard returned, the run's chain went on and made its call.

## Cause

Nothing told a service of a kill. It heard only from a later chain of the same home, or by asking about a settled dedup record.

## Fix

The home logs the kill. Once the run's end has settled, it sends every shard a low watermark that passes the run, each second, until that
shard says that it has saved it. Then it logs that all have. A new leader of the home goes on from the log.

Asking about open calls would not do: a chain that is still upstream is not known to the effect's shard. All shards are told, since
a paused run cannot say where its chains are, and a split may have moved them.

## What is left

A shard that has a call's intent, and is itself stopped before it calls, can call as it comes back, in the moment before it hears
of the kill. The kill may be minutes old by then. It lists that step as in doubt, so wait until `status` shows the shard well
before you mend that step by hand. The test is `nor_does_a_shard_that_was_itself_stopped_call_as_it_comes_back`.

Asking the home before each call would narrow this, and cannot close it: a process can be stopped between any answer and its
call. Only an outside that is told to refuse the call could.

## Test

The first four in `scenarios/late_calls.rs`.

## Cost

One entry in every shard for a kill, or for a second's kills. Two new messages, two new items in the log and a new field in the head.
