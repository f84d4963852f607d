# A try that an `HttpClient` had given up deleted a schedule that was put after it

**Mended.** Lost data.

Found by an independent test of the clients.

## How it showed

A client 20 ms away could not reach its first ingress. It deleted a schedule at another, and put a new one. Its kernel then delivered the first try, a round trip ahead of the close. An approval that got 404 acted likewise, when the close lay behind a frozen node's full socket.

## Cause

In HTTP/2 the ingress took an empty socket to mean that no hang-up had been sent. And the client gave a connection up by a plain close, after which its kernel goes on sending.

## Fix

Before an order acts, the ingress sends a PING, and waits for the answer, which comes after all that the client had sent. A closed socket answers with a reset. If a client ignores the PING for 250 ms, its machine's acknowledgement is enough. The client closes with a reset.

## Test

`tools/cases/run http/abandoned-try-is-sent-later`, `tools/cases/run http/hang-up-behind-full-socket`.

## Cost

In HTTP/2, a round trip to the client for each order. Orders that wait together share one.
