# A child with an empty id could not be shown

**Mended.** Broken promise.

## How it showed

`workflows show` answered "no such route" for it, though `workflows kill` worked.

## Cause

The id was the last segment of the route, which cannot be empty.

## Fix

The empty id has a route of its own.

## Test

`a_run_can_be_asked_for_by_the_empty_id_that_a_child_may_have`.

## Cost

None.
