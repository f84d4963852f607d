# Large signals with a start, and large answers to queries, ran a node out of memory

**Mended.** Crash.

Found by an independent test of the ingress.

## How it showed

With slow flushes, 60 KB signals to a shard with no quorum restarted an ingress of 1 GiB. So did 4,000 queries for 900 KB each at a node of 512 MiB.

## Cause

The budget for requests did not know those signals. Nothing counted the answers that wait at the barrier.

## Fix

Both are counted. Answers of over 1 KiB at a node's barriers get a sixteenth of its memory.

It came back once reads no longer waited for a flush, since the shards could then fill the ingress's third of the memory. That budget counts an answer's length, but the JSON's buffer had doubled for its last byte, to 1.8 MB.
The ingress now copies such an answer into a buffer that fits. The case failed in two runs of four before that, and in none of nine after.

## Test

`tools/cases/run http/with-start-fills-memory`, `tools/cases/run http/k57-large-queries-fill-memory`.

## Cost

Further such requests get 503.
