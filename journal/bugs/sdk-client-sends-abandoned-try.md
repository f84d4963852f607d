# A try that the TypeScript or Python client had given up was sent later

**Mended.** Lost data.

## How it showed

Found by an independent test of clients. A client deleted a schedule and put a new one while it was cut off from one ingress. The first try of the deletion then arrived, and the confirmed schedule was gone.

## Cause

The client closed that connection gracefully, so its kernel went on sending the request.

## Fix

Both clients close it with a reset.

## Test

`tools/cases/run workers/abandoned-try-is-sent-later`, `sdks/typescript/test/sockets.test.js` and `sdks/python/tests/test_pool.py`.

## Cost

The Python client also resets its idle connections.
