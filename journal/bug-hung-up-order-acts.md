# A signal that was answered 404 took effect through an earlier try, whose client had hung up

**Partly mended.** Wrong answer.

## How it showed

An approval went to a frozen machine. Its client hung up after half a second, tried another, and got 404. The transfer was then
started, the machine woke, and the money moved: four times out of six. A cancellation or a kill could do the same, and so could a try
that had got its 503 from a node whose thread was stuck.

## Cause

An order [acts only with an aim](bug-refused-order-acts.md), and an earlier try is harmless if it got its aim before the next was sent. That held for
a try that the protocol itself had answered. But the protocol never hears that a client has left, or has been answered by
the HTTP side. It went on, fetched an aim at the new run, and used it.

## Fix

The protocol no longer uses an aim. It gives it to the host as the response, and the future that serves the client sends the order again with it.
That future is dropped when the client hangs up, and returns when it answers. So an aim is used only if the try was still open after the aim was made, and
the execution that it names then existed before any later try was sent. The earlier argument goes on from there.

That left two gaps:

- Behind a body that is left unread, the HTTP server looks for no hang-up. So the routes that cancel, resume and kill read
  theirs.
- On a crowded machine the aim could come before the HTTP thread had asked the system about its sockets, about one time in ten. So the order
  first waits for a timer of that thread, which fires only after it has asked.

A third was [found later](bug-hang-up-behind-bytes.md).

No ingress can know of a hang-up that has not reached it, as when the client's own network is cut, or a proxy keeps the try open. Such a try
differs in nothing from a new request, which must be carried out. [The guide](../docs/workflows.md#over-http) now says so.

## What is left

It needs a route of the application's own that gives an order without reading its body, HTTP/1.1, and more unread bytes than the node's socket takes in, which is
some 64 KiB or more. The hang-up then waits behind them on the client's machine. Asking the socket was tried, and finds it open.
Reading what a route drops was not built: a route may also keep its body, and hyper's type for that cannot be wrapped without changing `Routes`.
Read such a body, or refuse it, as the library's routes do. The test is `and_behind_more_than_the_socket_takes_in`.

## Test

`nor_does_one_whose_client_has_hung_up` in `features/refusals.rs`, for which the simulator's clients can now hang up;
`an_order_is_aimed_only_while_its_client_waits` and the next in `crates/node`; and the story `nor_does_an_earlier_try_whose_client_has_hung_up`, with the one after it.

## Cost

A signal, cancellation or kill takes one or two milliseconds more. Its time limit starts again with the aim. No message has changed.
