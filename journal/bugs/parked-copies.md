# While one shard was stopped, a well node kept every copy of the steps that waited for it

**Mended.** Crash.

## How it showed

A shard had no quorum for minutes, and its unsaved work had touched a key on a well shard. With 18 MB of inputs for that key and no
new request, the well node grew by 215 MB in 90 s.

## Cause

A home sends a step again every few seconds. The shard parked each copy, and counted waiters but not their bytes.

## Fix

A copy of a step that is parked already, from the same attempt, is dropped. So is any step of over 1.3 KiB once 64 MiB are parked,
which is what a shard's queue holds. Either is the loss of a message, and the home sends it again.

## Test

`crates/simulator/tests/parked_copies.rs`.

## Cost

While 64 MiB of different steps are parked, another large one that has to wait is put off until its home sends it again.
