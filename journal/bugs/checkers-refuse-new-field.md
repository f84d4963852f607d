# The simulator failed an upgrade that added a field to a step's input

**Mended.** Broken promise.

## How it showed

A workload's `next_build` gave a step's input a new `Option`, as values.md allows. Half of the seeds said that a step had "used a message that nobody sent".

## Cause

The checkers trace a step to its sender by its input. A run that the next build replays sends that again with the new field, and
they demanded the same JSON. No workload had changed a type.

## Fix

Two inputs are the same to the checkers if the step's type reads them alike. Order still counts wherever the type keeps it.

## Test

`features/sagas.rs`, which also nests debits and refunds in joins, races and timeouts, and demands that no run pauses.

## Cost

None.
