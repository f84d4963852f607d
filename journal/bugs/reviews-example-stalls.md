# The example of reviews stalled in a burst, and behind a frozen worker

**Mended.** Hang.

## How it showed

Found by an independent test of clients. Of 1,000 reviews, under 40 were stored. One worker that was frozen in its transaction stopped all others.

## Cause

Hundreds of requests waited inside httpx's pool. Nothing ended the open transaction.

## Fix

A semaphore stands before the pool, and PostgreSQL ends a transaction that is idle for ten seconds.

## Test

`tools/cases/run http/reviews-collapse-in-a-burst`, `tools/cases/run http/paused-worker-stops-all-reviews`.

## Cost

Nothing.
