# `workflows resume` said "It is running" of a run that stayed paused

**Mended.** Wrong answer.

## How it showed

A run showed as paused, because the build that led another shard lacked its step. `resume` exited with 0, and `workflows list` still had it as paused.

## Cause

A run shows as paused for two reasons: its own code has stopped, or a step of it cannot be carried out. `resume` looked only at the first.

## Fix

It is refused, with the reason that `workflows show` gives. Such a run needs no order: it goes on once the other build is mended.

## Test

`an_operator_who_resumes_such_a_run_is_not_told_that_it_is_running` in `features/upgrades.rs`.

## Cost

None.
