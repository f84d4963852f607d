# A losing fallback undid a hold that the winner's `gather` already had

**Mended.** Lost data.

## How it showed

[An independent test of services](../finds/services.md) found it. One plan gathered a flight and a slow hotel. A second plan held the same flight, and lost. The run succeeded with the flight released, and named nothing.

## Cause

The node counted every result that it had sent to a worker as received, so the two holds were no twins.

## Fix

A result counts as received only if it alone made the code ask for more, or once the last thing that the code waited for was a step or a child.

## Cost

Some losers were named that could have been undone, until [workers sent receipts](false-twins.md).

## Test

`tools/cases/run held_twin held-twin`.
