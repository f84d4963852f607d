# A signal that was answered 404 took effect through an earlier try, whose client had hung up

**Mended.** Wrong answer.

## How it showed

An approval went to a frozen machine. Its client hung up after half a second, tried another, and got 404. The transfer was then
started, the machine woke, and the money moved: four times out of six. A cancellation or a kill could do the same, and so could a try
that had got its 503 from a node whose thread was stuck.

## Cause

An order [acts only with an aim](refused-order-acts.md), and an earlier try is harmless if it got its aim before the next was sent. That held for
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

A third was [found later](hang-up-behind-bytes.md).

The last was a hang-up that the node itself kept out. In HTTP/1.1, once a body that a route leaves unread, or further requests, have filled the socket, the
end of the stream waits behind the rest on the client's machine. But that machine answers data for a closed socket with a reset. So where 32 KiB or more are unread, the
look sends `100 Continue`, and goes on once that is acknowledged. The socket was then still open after the aim was made, which is all that the argument needs. It is written only between hyper's
own writes, and before the answer has begun. Reading ahead would have needed a bound, and refusing would have refused clients that wait.

That gap was not only one of an application's own routes. On real processes, megabytes of pipelined requests behind a cancellation, or one of Skylark's prices, hid the hang-up
too, in plain and with TLS. They no longer do.

No ingress can know of a hang-up that has not reached it, as when the client's own network is cut, or a proxy keeps the try open. Such a try
differs in nothing from a new request, which must be carried out. [The guide](../../docs/reference/http.md#the-generated-routes) now says so.

## Test

`nor_does_one_whose_client_has_hung_up` in `features/refusals.rs`, for which the simulator's clients can now hang up;
`an_order_is_aimed_only_while_its_client_waits` and the next in `crates/node`; and the story `nor_does_an_earlier_try_whose_client_has_hung_up`, with the one after it. For a full socket, `ingress/tests/unread_bodies.rs`.

## Cost

A signal, cancellation or kill takes one or two milliseconds more. Its time limit starts again with the aim. No message has changed.

With 32 KiB unread behind it, an order also waits for a round trip and the client's delayed acknowledgement, some 40 ms, and the client gets an interim response that it did not ask for.
Its connection is ended, with the order not given, if that is not acknowledged in 10 s, as when a client reads nothing of thousands of them. So it is if none can be sent: in HTTP/1.0,
once the answer has begun, or on another system than Linux. Reading the body first avoids all that, unless the client pipelines 32 KiB, or sends anything behind a body that long, even an empty line.
At first [a short pipeline](probe-behind-a-short-pipeline.md) was enough.
`an_order_with_a_long_pipeline_behind_it_gets_no_interim_response` is expected to fail. Until the ingress writes something, its client looks like the one in `be_that_a_dropped_body_or_further_requests`, which has hung up.
