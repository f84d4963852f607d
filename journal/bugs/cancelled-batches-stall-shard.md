# Cancelling children with long lists stalled their parent's shard

**Mended.** Hang.

## How it showed

[An independent test](../finds/twin-fixes.md) cancelled 16 children with 100,000 ids each. The shard answered 503 for over a minute, on one leader after another.

## Cause

To find [a child's twins](child-and-its-twin.md), the shard's thread parsed each input and indexed all its values. That outlasted an election, and the next leader did it again.

## Fix

An input of over 16 KiB is not searched, and counts as having every key.

## Cost

Every step with an undo waits for such a child once it is cancelled, and more work is named. Thousands of smaller inputs are still searched in one turn, which was not tried.

## Test

`tools/cases/run python/cancelled_batches_stall_shard`.
