# An `HttpClient` with 40,000 waits called a healthy cluster unavailable

**Mended.** Broken promise.

Found by an independent test of the clients.

## How it showed

Thousands of its calls of `result` failed.

## Cause

It had one connection of 8,192 streams, and the wait for a stream counted against its patience.

## Fix

It opens another connection when one is full.

## Test

`tools/cases/run http/waits-queue-for-streams`.

## Cost

One connection for each 8,192 open requests.
