# A crowd that waited for one run kept its home's thread, and its node was taken for dead

**Mended.** Hang.

## How it showed

By trying to stop a node as a client. 144,000 small requests waited for the end of one run. Its home's node fell silent, and so did the next to lead, until the requests had timed out.

## Cause

Each arrival went through all that were waiting, to drop those that had given up. So the time grew with the square of their number.

## Fix

Past 64, that is done only when their number reaches a power of two. A request that was sent again may then be answered twice, and its ingress drops the second answer, as it always has.
With the same crowd no node was found unwell.

## Test

`a_crowd_can_wait_for_one_run…`, in `crates/protocol/src/shard/workflows/clients.rs`.

## Cost

None.
