# A backup starts over when a shard changes its leader

**Open.** Hang. A split did too, until [it got a bookmark](../split-in-one-pass.md).

## How it showed

The manual admits it, as K84. A large one ends after a rolling restart, and not during it.

## Cause

A backup's capture is only in the leader's memory.

## Why it stays

A new try [reads only the files that the backup lacks](../backup-by-files.md), which makes it cheap for every shard that has kept its leader. More was not attempted. Every replica would have to keep it, through its own restarts, which changes the checkpoint.

## Test

`a_capture_outlasts_its_leader`, in `scenarios`.
