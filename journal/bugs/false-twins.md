# A result that came through a `gather` passed for the twin of later losers

**Mended.** Lost data.

## How it showed

[An independent test](../finds/twin-fixes.md) found it. A worker's run debited a key in a `gather`, under a timeout that never fired. A later debit of that key timed out, and was named but not undone.
In a run that did this under `6fd6bd7e`, the replay met an old rule there, and so kept all the old rules. A later race of twins then lost the winner's hold in silence, as it did in that release.

## Cause

- [The fix for held results](held-twin-is-reversed.md) had the node infer which results the code had received. It cannot tell a `gather` under a deadline from a `gather` of a step and a timer. It also erred the other way: a result that a join still held counted as received once another step had come back alone, and a loser then reversed it.
- Sparing twins was one of the rules that a run takes or leaves for life.

## Fix

- When the code uses a key again in a step that has an undo, the SDK sends a *receipt* for each earlier result with that key: taken by the code that asks, or held where no code has seen it. A receipt overrules the node's inference, until [a third kind](held-receipt-stays.md) takes `held` back. It is a patch that no build need know, so nodes of `6fd6bd7e` accept it.
- Sparing twins begins at a position, which the journal records. Any run takes it up after `finish-upgrade`, whichever other rules it follows.

Telling of every result that any task has had was rejected. A `gather` of small functions has taken its results, so a losing fallback would again reverse the winner's hold.
The node's inference stays for such results, and for workers of `6fd6bd7e`, which send no receipts. With those workers the loser above is still only named.

## Test

`features/receipts.rs`, linked and in workers, `test_receipts.py`, `receipts.test.js`, and the cases `python/loser_after_gather_is_kept` and `python/false_twin_keeps_old_rules`.

## Cost

About 20 bytes of journal for each result whose key is used again with an undo. A worker keeps a run's keys in memory.
