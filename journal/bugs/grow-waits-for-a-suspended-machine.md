# `grow` did not move a suspended replica

**Mended.** Hang.

## How it showed

An [independent test of replication](../finds/replication.md) named a machine in `without` 8 s after it died. Nothing moved before `replace_after_s`, and `grow` exited with 3.

## Cause

Placement looked for misplaced replicas among the voters. Only the suspended one may leave, and it is no voter.

## Fix

It looks among all the replicas.

## Test

`tools/cases/run replication/grow-waits-for-a-suspended-machine`.

## Cost

None.
