# After an override that lost work, another shard's new leader panicked

**Mended.** Crash.

## How it showed

`the number is held`, in each new leader of a shard downstream of the one that was overridden.

## Cause

A point that was known durable is dropped from later tags. An override can give that point up after all. An action that rests on it is
then an orphan, while a later one that built on that action looks durable, and settles it. The orphan was then discarded as well.

## Fix

What has settled is no longer an orphan. It is kept, since the later action may have been seen outside. That other shards may
keep the effects of lost steps is what the operator accepts.

## Test

`scenarios/override_losses.rs`: `a_shard_restarts_after_an_override_upstream_has_lost_work`.

## Cost

None.
