# The sweep of splits failed after one protocol change in seven

**Mended.** Unsteady test.

## How it showed

`every_promise_holds_when_faults_strike_in_the_middle_of_splits` failed with no promise broken, on 3 of 20 blocks of 100 seeds.

## Cause

It demands that five rare paths are reached, and two of them come about twice in 100 seeds. Any change to the protocol moves
every execution, and so throws those dice again.

## Fix

It sweeps 400 seeds, the old 100 among them, and demands the same. Four blocks all miss a path about once in 2,000 changes.

## Test

That sweep.

## Cost

It takes about 15 s longer on four cores.
