# In the middle of a move, a leader that could not commit even its first entry kept the lead

**Mended.** Hang.

## How it showed

In seed 221 of the sweep of lasting faults, a shard had four voters, and one's disk hung. Just after another was elected, it stopped hearing a third. The fourth reached them all, and the shard never served again.

## Cause

Such a leader [gives way](leader-with-two-of-four.md) after 10 s without a commit. But that time was counted only once it had begun to serve, which takes a commit.

## Fix

It counts from the election. A leader may step down at any time, so the models cover it.

## Test

`so_does_one_that_has_only_just_been_elected`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

None.
