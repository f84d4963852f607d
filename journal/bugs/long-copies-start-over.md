# A split or a backup starts over when a shard changes its leader

**Open.** Hang.

## How it showed

The manual admits both, as K83 and K84. A large one ends after a rolling restart, and not during it.

## Cause

The keys that have changed since a split's copy began, and a backup's capture, are only in the leader's memory.

## Why it stays

It was not attempted. Every replica would have to keep both, through its own restarts, which changes the checkpoint.

## Test

`a_split_goes_on_under_its_parents_next_leader` and `a_capture_outlasts_its_leader`, in `scenarios`.
