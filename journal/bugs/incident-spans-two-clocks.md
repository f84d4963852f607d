# An incident's length is wrong by the difference between two coordinators' clocks

**Open.** Broken promise.

## How it showed

It was suspected from reading, as K37. The simulator shows it with one clock that is set forward.

## Cause

An absence begins and ends by the coordinator's wall clock.

## Why it stays

It was not attempted. A node that was down has no monotonic clock that spans its absence, so its own account could be as wrong.

## Test

`an_absence_has_its_true_length…` in `scenarios/incidents.rs`.
