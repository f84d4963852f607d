# After a number became a struct or a list, or a skipped field was renamed, any other value in it joined the first

**Mended.** Wrong answer.

## How it showed

An attack on [the fix for renamed fields](renamed-field-joins.md) found four more upgrades after which a different input joined:

- `{"amount": 100}` had been paid, and the next build read that as `{"amount": {"cents": 100, "currency": "EUR"}}`, or as `{"amount": [100]}`. A payment of 999 then joined it.
  With the struct, a replay that asked for 999 also passed for the step that had paid 100.
- An order had no coupon, and the field was skipped. The next build called it `voucher`, with an alias. An order with a coupon joined it.
- So it did if the first build wrote the empty coupon, and the next both renamed and skipped it.
- And if the first build skipped it in a flattened struct, and the next always wrote it.

## Cause

A part that the first build had not written was taken for a new field, unless a key of its JSON had gone. But a number can move into a struct and keep its key, and a skipped field
has no key to lose. A new field that is skipped while empty was excused whatever had gone.

## Fix

A part is taken for new only if the present build reads all that was written as it was, and has every field that the writer says it skipped. A writer with a flattened struct may have skipped any. Otherwise inputs that differ only in such a part get 503,
or a failure in doubt. Those that agree as the present build reads them still join, so this only ever turns a join into "cannot tell". In a replay, a scalar that has become a struct counts as a field that has gone.

A field that a hand-written `Serialize` [left out without a word to serde](skipped-field-joins.md#what-was-left) leaves no trace, so it can still pass for a new one under another name too.

## Test

`value/meaning/moved_tests.rs`.

## Cost

If one build both adds a field and converts another, or drops one that was skipped, or the first input has a flattened struct, a retry that fills the new one gets 503 and must look its run up, unless it is the same JSON through a generated route.
If one build both turns a scalar into a struct and fills a new field of a step's input, it needs a patch. No format changes.
