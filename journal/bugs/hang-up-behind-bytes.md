# A hang-up was missed behind further bytes, so a refused order acted and an old price came back

**Mended.** Wrong answer.

## How it showed

A cancellation went to a frozen machine, and its client closed the connection. A second try got 404 elsewhere, the run was started, and the first try cancelled it.
It took only something behind the request: a pipelined `GET`, or the empty line with which some clients end a `POST`. That showed nearly every time, in plain and with TLS.
A price change of Skylark's undid a later one in the same way. In HTTP/2 it did so once in six, when the stream's reset lay behind 450 other requests.

## Cause

[An order](hung-up-order-acts.md) and [a price change](hung-up-price.md) give the server a chance to see a hang-up before they go on. But in HTTP/1.1 hyper looks for one only if its buffer is empty.
And in HTTP/2 a connection reads a slice each turn, while its streams already run, perhaps on another thread.

## Fix

A route now knows its connection. In HTTP/1.1 it has the socket asked whether the client has closed its side, and if so the connection ends. In HTTP/2 it waits until the connection has
read all that there is, on the route's own thread, both before and after a timer. A first version took a socket that had just left the lobby for empty, which the test showed.

That also covers an application's own route that leaves a body unread, as long as the hang-up has arrived.

Only a route that looks has its connection ended. So a client that pipelines other requests and then stops sending is answered as before.

## Test

`ingress/tests/hang_ups.rs` in `crates/node`, and the story `nor_if_an_empty_line_followed_it`. Without the fix, a reset that is 30 KB behind is missed only
in two runs of three, so another lies further back than one turn reads. That was missed in 30 of 30.

## Cost

Each read takes a lock that nobody contends for, and each stream of HTTP/2 a reference. An order waits for its connection's backlog. A client that has shut down its sending side gets
no answer to a pipelined order, as it got none to a lone one.

At first that wait [had no bound](look-never-catches-up.md).
