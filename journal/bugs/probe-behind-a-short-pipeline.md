# A client that pipelined a few small orders was sent `100 Continue`, or in HTTP/1.0 was hung up on

**Mended.** Broken promise.

## How it showed

By attacking [the probe for hang-ups](hung-up-order-acts.md). A client kept four of Skylark's `PUT /v1/flights/f` open on one connection, 700 bytes in all. From about the 190th on, each
got an interim response and took some 40 ms more. In HTTP/1.0 the connection was ended there. Nothing was lost.

## Cause

What has just been taken out of a full socket may not have been replaced yet, so it counts as unread. That was all that had been read since the socket was last found empty.
But a client that keeps a little ahead never lets it be found empty, so the count only grew.

## Fix

In HTTP/1, once the count has reached 8 KiB, the socket is asked how much is unread. It can at no time have held more than the two together. So if they make less than 32 KiB,
it has not been full, and the count begins again. Otherwise it stands until the socket is found empty, as before.

## Test

`a_client_that_keeps_a_little_ahead_is_never_asked_after` in `crates/node/src/ingress/tests/unread_bodies.rs`.

## Cost

At most one system call for each read of HTTP/1, and none until 8 KiB have been read without a pause.
