# A chain that rested for a rate kept its earlier steps' permits

**Mended.** Hang.

## How it showed

A chain rendered under a limit of one at a time, and then mailed twice under a rate of one an hour. No other run could render while it rested. Found by [an independent test of the fix](../finds/chain-fixes.md) that caused it. It was never released.

## Cause

[A permit is given back](permit-follows-chain.md) when a copy of the chain finds its step settled, and a resting chain sends no copies.

## Fix

The home gives those permits back when a part of the chain comes home.

## Test

`tools/cases/run workflows/resting_chain_keeps_permit`, and `a_chain_that_rests_gives_back_the_permits_of_the_steps_behind_it`.

## Cost

None.
