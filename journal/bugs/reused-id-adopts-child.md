# An id that was used again took over its old child's result, and shipped without a charge

**Mended.** Wrong answer.

## How it showed

An order's id was used again soon after it had become free. The run joined the ending of the earlier order's charge.

## Cause

A child's ending outlasts its parent's, by up to one pass through the endings, or more if its shard has had outages.

## Fix

A child's ending keeps its parent's workflow and id. To a later run with the same ones, it counts as absent. Comparing ages
would not do, since each shard counts its own. A child that is still running is joined, as any is.

## Test

`an_id_that_is_used_again_as_soon_as_it_is_free_runs_its_children_again`.

## Cost

A child's start and ending are longer by its parent's id, which changes messages, logs and backups. The outcome of a spawned
child that outlived its parent is replaced early if the parent's id is used again.
