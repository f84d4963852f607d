# One stall could cut a home's bound to zero, and an idle cluster then refused everyone

**Mended.** Hang.

## How it showed

With nine homes on a node of two thirds of a core, a shard stalled for 5 s. Half a minute later nothing was running, `status`
was content, and 54 of 54 clients were refused.

## Cause

Long waits cut the bound, down to a sixteenth. For a bound under 16 that rounds to nothing. Only a run that ends can raise it again, and none could start.

## Fix

Neither the bound nor one shard's share of it falls below one run.

## Test

`a_stall_does_not_cut_a_small_bound_to_nothing_for_good`, in `crates/simulator/tests/features/stuck_homes.rs`.

## Cost

None.
