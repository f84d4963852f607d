# A result stayed held after another task had read it

**Mended.** Broken promise.

## How it showed

[An independent test](../finds/twin-fixes-2.md) found it. A payment lay unread while the run paid again, and then came through a queue. A third timed out, and was named but not refunded.

## Cause

Only `taken` ended the [receipt](false-twins.md) `held`, and an SDK cannot follow a result through a queue.

## Fix

A third receipt, `seen`, lets the node's inference count again. Sending `taken` was rejected, since the reader may be a rival whose hold the loser would reverse.

## Test

`python/held_receipt_stays`, `test_receipts.py` and `receipts.test.js`.
