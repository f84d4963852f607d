# A connection was closed for bodies that had long been answered

**Mended.** Broken promise.

Found by an independent test of the ingress.

## How it showed

An HTTP/2 connection with 1,000 waits sent bodies of 60 KB, four at a time. It was closed while its node used 36 MiB.

## Cause

Every open request was charged for a share of all the bytes read, whether or not it had a body.

## Fix

Only open requests with a body are.

## Test

`tools/cases/run http/finished-bodies-count-as-held`.

## Cost

None.
