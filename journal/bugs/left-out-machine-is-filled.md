# A machine that was named in `without` was given replicas

**Mended.** Broken promise.

## How it showed

An [independent test of replication](../finds/replication.md) left such a machine undrained, and killed another. It got eight replicas, although a second machine was free.

## Cause

Placement knew only which nodes were drained, and preferred the emptiest.

## Fix

Neither placement nor `drain` counts the shared nodes that a growth has left out as room. An unused node of a single service still counts, since it may be a spare.

## Test

`tools/cases/run replication/left-out-machine-is-filled`.

## Cost

`drain` refuses, and a rebuild waits, if the only room is on such a machine.
