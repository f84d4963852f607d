# A slow clock ended a token's overlap at once

**Mended.** Wrong answer.

Found by [an independent test](../finds/token-fixes.md) of the fix of [a token that outlived its overlap](token-outlives-its-overlap.md), before any release had it.

## How it showed

One machine of three was down, and another's clock was two hours behind. The third took `tokens revoke --after-s 3600`, and gave that token 401 from then on.

## Cause

Of two middle clocks the earlier was taken. That is the careful choice for the end of an overlap, but not for its start.

## Fix

An overlap starts at the node's own time, if that lies between the middle two clocks, and otherwise at the nearer of them.

## Test

`tools/cases/run http/slow-clock-cuts-overlap`.

## Cost

If only two machines answer, and the one that takes the command is ahead and then restarts, the token outlives its overlap by that lead.
