# One call that never got a clear answer stopped a split for ever

**Mended.** Hang.

## How it showed

A shard was split while one mail could not be sent. Half of its keys froze again and again, each time for up to twice the last outage of the
outside, and a kill of the run waited in the same freeze.

## Cause

A split waited for every open call on the moving slots, and took a call that had sat out an outage for a slow one.

## Fix

It no longer waits for a call that has had an unclear answer, nor counts how long such a call took. Only `resolve` or a repeat is left for
it, so the child closes nothing that the parent would not have. The parent drops those calls and their tickets before it reads the last
rows, so that no late answer writes to a frozen slot. Their intents move like any dedup record.

## Test

`features/split_behind_dead_outside.rs`.

## Cost

Such a call pauses until its step is sent again, and an at-most-once one for 4 s more, while the child asks for testimony. Its
`attempts` and `deadline` start again, as under a new leader.
