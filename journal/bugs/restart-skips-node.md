# A rolling restart passed over a running node, and reported success

**Mended.** Broken promise.

## How it showed

With the link between the command's machine and m4 cut, `restart --rolling` exited with 0, and m4 still ran its old process.

## Cause

A node that missed one census was taken to be down, and left alone.

## Fix

The command waits for such a node, names it, and exits with 3 when its patience is over. Only a drained node is passed over, and only
by `--rolling`, which says so. `restart --machine` passes over none.

## Test

`processes/reshaping.rs`: `a_restart_does_not_succeed_without_a_node_that_it_cannot_reach`, and the story with the cut link in
`checks/stories`.

## Cost

A machine that is to stay off must be drained before a rolling restart. The last stage waited for it already.
