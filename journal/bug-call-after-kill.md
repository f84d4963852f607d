# A killed run's card was charged ten minutes after the kill

**Mended.** Broken promise.

## How it showed

A run was stuck behind a stopped shard, and an operator killed it. When the shard returned, the run's chain went on and made its call.

## Cause

Nothing told a service of a kill. It heard only from a later chain of the same home, or by asking about a settled dedup record.

## Fix

The home logs the kill. Once the run's end has settled, it sends every shard a low watermark that passes the run, each second, until that
shard says that it has saved it. Then it logs that all have. A new leader of the home goes on from the log.

Asking about open calls would not do: a chain that is still upstream is not known to the effect's shard. All shards are told, since
a paused run cannot say where its chains are, and a split may have moved them.

A shard that was itself stopped, or cut off from the home, can still act in the moment before it hears. The kill lists those steps as in doubt.

## Test

The first four in `scenarios/late_calls.rs`.

## Cost

One entry in every shard for a kill, or for a second's kills. Two new messages, two new items in the log and a new field in the head.
