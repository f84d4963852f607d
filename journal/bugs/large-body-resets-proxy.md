# Anyone could make a proxy take every node for dead, with large bodies

**Mended.** Security.

Found by an independent test of the ingress.

## How it showed

Behind nginx, bodies of 900 KB with no token gave 502 to nearly all of another client's requests.

## Cause

An early refusal left the body unread, so the connection ended in a reset.

## Fix

Before any refusal in HTTP/1, the server discards what is left of the body, for a second at most.

## Test

`tools/cases/run http/large-body-takes-out-the-proxy`.

## Cost

One allocation for a body of over 1 KiB. A refusal waits for its body.
