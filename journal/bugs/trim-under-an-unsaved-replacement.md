# A sound replica came back as damaged, if it had crashed while its entries were being replaced

**Mended.** Hang, if a second disk of its shard was bad at the same time. Nothing was lost.

## How it showed

A leader was cut off, and saved some entries that never committed. Its successor replaced them, but the old leader's disk stalled before that flush had ended, and then it crashed.
It came back with "the rows that its log follows are missing". Another replica had an empty disk just then, so the shard halted for an operator, with one bad disk and not two.

A seed of the sweep of every feature found it, with chains logged once. The setting had no part in it.

## Cause

The WAL's index counted the old entries as replaced as soon as the new flush was begun. All the flushes that held them then seemed needless, but for the newest that had ended, which is kept for its term.
After the crash that one was all of the log, and it began some entries beyond the checkpoint. That is how lost rows show.

## The fix

No flush of a replica becomes needless while one that replaces its entries is unfinished. That delays a trim by one flush after a change of leader.

The test is `entries_that_an_unfinished_flush_replaces_are_not_trimmed_away_from_their_checkpoint`.
