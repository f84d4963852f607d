# Runs whose ends waited for a stopped shard got everyone else refused

**Mended.** Hang.

## How it showed

A burst of 1,900 workflows reached a shard just as its disks stopped. From then on their home refused even workflows that needed no other shard.

## Cause

A run gave up its place in the bound only when a chain of its was overdue. These chains had come back on speculation, and it was the runs' ends that waited.

## Fix

While the bound is full, a run that has ended and has had its place for a second moves to the bound for stranded runs. That is
sooner than a waiting request is refused.

## Test

`runs_whose_ends_wait_for_a_stopped_shard_keep_nobody_else_out`, in `crates/simulator/tests/features/stuck_homes.rs`.

## Cost

A full home looks through its runs four times a second.
