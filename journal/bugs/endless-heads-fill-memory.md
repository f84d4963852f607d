# Unfinished heads of HTTP/1.1 counted in no budget

**Mended.** Security.

Found by [an earlier attack on the ingress](../security.md).

## How it showed

A thousand connections without a token grew a node by 224 MiB.

## Cause

The pool for unauthenticated connections counted only the bytes of HTTP/2.

## Fix

It also counts each connection's longest head, up to 16 MiB in all. Beyond that the longest is closed. Bodies do not count, since closing a proxy's connection for one [takes the node out of service](../finds/http.md).

## Test

`heads_that_never_end_are_cut_off_once_they_fill_the_room_and_the_largest_goes_first`.

## Cost

If over a hundred new connections send heads of over 100 KiB at one moment, some may be closed.
