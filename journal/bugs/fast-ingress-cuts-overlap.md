# An ingress whose clock was ahead ended a token's overlap at once

**Mended.** Wrong answer.

Found by [an independent test of clocks and restores](../finds/clocks.md).

## How it showed

One clock of three was two hours ahead. After `tokens revoke --after-s 3600`, that node answered 401.

## Cause

Only the overlap's start and the final revocation went by the median of the clocks. Each request was judged by the node's own.

## Fix

A node by whose clock a token has expired asks the other machines for the time, and goes by the middle clocks. If those disagree, or none answers, it gives 503. `tokens list` goes by the median too.

## Test

`tools/cases/run operator/fast_ingress_cuts_overlap`.

## Cost

Such a node asks all others once in five seconds, while the token is in use. Its requests wait for that, up to a second if a node is silent. A delayed answer looks like a slow clock, so a node that is ahead may still end the overlap ten seconds early.
Before `finish-upgrade` nodes do not tell their time, so each goes by its own.
