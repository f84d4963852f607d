# Sound handlers in a Rust worker were paused for passing their time limit

**Mended.** Hang.

Found by an independent test of the clients.

## How it showed

Of 3,000 slow handlers, all but 512 were barred. One that changed 4,000 rows never ended.

## Cause

Slow handlers queued for 512 threads, and cancelled ones still ran. A quick handler is run again after each read, which took cubic time.

## Fix

There are up to 8,192 threads, and a cancelled job is skipped. A handler moves to a thread after 32 reads.

## Test

`tools/cases/run http/slow-handlers-wait-for-threads`, `tools/cases/run http/many-rows-never-end`.

## Cost

More threads in a burst.
