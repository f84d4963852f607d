# A revocation counted answers that were given before it

**Mended.** Security.

## How it showed

[An independent test of the core under strain](../finds/strain.md) revoked a token during a scrape of `/metrics`, just after two machines were cut off. The reply did not name them, and one went on starting checkouts with the token.

## Cause

A revocation polls the nodes, and relies on its layout going ahead of the question. But it shared any poll that was under way. Late answers counted too, and so did those that a node short of space sent unasked.

## Fix

A poll is shared only by those who ask in the same layout. A node answers once it has saved its layout, and from runtime version 23 the answer gives that version. It counts for no poll that began in a later one.

## What is left

Until `finish-upgrade`, answers name no layout. One that is already on its way when a revocation asks can still count.

## Test

`tools/cases/run revoke_trusts_old_answers`.

## Cost

A node whose disk hangs after a change of the layout is missing from the metrics until the disk returns. Before, it stopped altogether.
