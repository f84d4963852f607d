# A run that had joined a child, and was paused for long, ran the child again

**Mended.** Wrong answer.

## How it showed

A parent joined a child that a client had started, and was paused by a bad build for longer than the retention. When it
went on, it sent its step again, and the card was charged a second time.

## Cause

An ending was kept for the run that had started the child, but nothing recorded a join.

## Fix

A join leaves a dedup record that names the child, and an ending that one of those names does not expire. Dedup records
already follow splits and backups, and go when their run is over.

## Test

`a_child_does_not_run_again_for_a_paused_parent_that_had_joined_it`.

## Cost

One small log record for each join, and a look through the dedup records in each tick that has endings to expire. The
formats of logs and backups have changed.
