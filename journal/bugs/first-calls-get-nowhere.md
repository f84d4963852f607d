# An effect's first calls could hold all its others to four a second

**Mended.** Hang.

## How it showed

By reading, as K91, and then in the simulator.

## Cause

[Until an effect's first answer](runs-that-grow.md), a leader makes few calls, oldest first. Those could all wait for a stopped shard, or be for a destination that hangs.

## Fix

Intents that wait for another shard take three quarters of those calls at most. The four a second go to the oldest and the newest step in turn, and any answer ends the wait.

## Test

`crates/simulator/tests/features/first_calls.rs`.

## Cost

Until its effect's first answer, a step may wait for its earlier steps to be saved before its intent is logged.
